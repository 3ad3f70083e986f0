# K14: a flood that overflows an AF_XDP uplink costs another tenant frames

Status: fixed. Severity 2. Found by a developer who read the code. The rest of [K14](k14-uplink-overflow-drops-other-tenant.md).

**How it shows:** Guests on 16 hosts flood a host with one worker for 5 s, up to eight times. Another tenant, which sends up to 5,000 frames/s, lost 445 to 2,238 frames in one flood,
in 3 of 3 runs at a load average of about 70 on 32 cores. A single flood caused loss in 2 of 3 runs. With 4 or 8 flooding hosts and 500 frames/s, the uplink overflowed
but nothing was lost in 3 runs. An idle machine, a vhost-user uplink and the same flood on a UDP uplink were not measured.

**Probable cause:** Only a UDP uplink makes the worker limit its senders, so the overflow outlasts the 500 ms for which missing frames are requested.

**A second cause:** In a traced run, the quiet tenant's host refused 99 requests because no run of its copies matched them (`ResendLog::list_requested_frames` returned nothing), and each
current refusal ends a gap. The first one examined was for an unconfirmed gap of one frame. Why its digest did not match was not found: with further tracing, no request was refused.

**Failed attempt:** `SenderLimits` began at a receive ring that was 90% full, for the worker whose packets filled it. The ring dropped 25% to 70% as many packets, but the other tenant
still lost frames: 463 and 1,154 against 1,660 and 6,156 with this script, and more than without limits in 3 of 5 pairs of runs with the earlier one, at a load average of 65 to 90.
It was not kept. A ring holds about 9 ms, so ordinary jitter would renew the limits, and drop the frames of a sender that is within the worker's capacity.

**Test:** `tests/regression/core/k14-xdp-overflow-drops-other-tenant.py`. It used to pass on an idle machine. The receiver now shares a CPU with six of the
flooding guests.

**Fix:** a BPF program [divides the queue among networks](../receive-queue-shares.md) before packets enter it. The other tenant lost nothing in eight floods, in the last of which it sent 8,865 frames.

**Without `loss_repair`:** `k14-xdp-overflow-drops-other-tenant-without-repair.py` fails in some runs, and the loss is not in the AF_XDP ring. A veth device with an XDP program has its own ring of 256 packets
before that program, which overflows when the kernel's polling is late, as a NIC's does. A copy of the script counted the packets and bytes that the router offered to that device, and those that it took.
The quiet tenant's packets are smaller than the flood's, so the bytes tell how many of the dropped packets were small.

| Of 25 floods | The quiet tenant lost | The veth device dropped | Small packets among those |
|---|---|---|---|
| One | 58 | 351 | about 59 |
| Another | 5 | 222 | about 6 |
| A third, for comparison | 0 | 981 | 0 |

The other 22 lost nothing, while the shares dropped 714,000 frames in all. With a `pfifo` qdisc on the router's device, which makes Linux 7.3 queue instead of drop, 12 floods lost nothing, but so did 12 without it.
No program runs before that ring, so this is a [limit](../../docs/fairness.md) of the device. The script is unchanged.
