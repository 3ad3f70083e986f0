# On 1,000 hosts, `stage switched` starts a storm of lease requests and loses frames

Status: fixed. Severity 1. Found by an independent model tester of scale.

**How it showed:** `stage switched` on 1,000 hosts sent 1.5 M lease requests and lost up to 301,360 frames. `thousand-local.toml` stopped at `committed`.

**Cause:** two feedback loops, each of which took a queue for a fault.
1. A late lease request started polls every 25 ms, cross-checks and sweeps of 16 ports. The host's average round trip, which was to slow them, lagged behind the queue,
   and polls ignored it. In a test of 48 engines behind one queue at a fifth of its capacity, a stall of 500 ms grew to 15 s.
2. The check of all pairs before `contracted` repeated every late echo 6 and then 16 times, and moved its window on after at most 500 ms: 10.6 M echoes for 500,000 pairs.
   The queue then cut the hosts off from their controllers, and the check began again.

**Fix:**
1. A worker makes no polls and spaces its retransmissions while two of its last three peers reply late, or three are silent and none replies promptly.
2. An echo is repeated only if a later one was answered, or after 2 s without any reply. Late replies shrink the window to 16.

| 48 engines, 10 s | Lease requests before | After | Longest queue before | After |
|---|---|---|---|---|
| No event | 5,955 | 5,955 | 0 | 0 |
| A switch | 69,824 | 7,959 | 4.0 s | 0.19 s |
| A stall of 500 ms | 167,959 | 9,678 | 14.9 s | 0.5 s |

On 1,000 hosts the script then lost nothing, with 473,637 requests. That run was void, with 2.3 s of room.

`thousand-local.toml` needed two more fixes. See [thousand-local.md](thousand-local.md).

**Failed attempt:** backing off on late replies alone made the stall worse (185,621 requests). The first 500 ms of polls fill the queue for seconds, and no reply comes through to show it.
Counting the silent peers was the missing part.

**Cost:** under congestion, or on an underlay whose round trip is over 50 ms, a lost request is repeated only after two round trips. A path check whose window holds only dead peers waits 2 s.

**Tests:** `tests/datapath/congestion_test.cc`, `tests/daemon/reachability_check_test.cc`, `tests/regression/scale/switch-request-storm.sh`.
