# ARP on a network that spans the fleet

## Problem

One request on a network with 5,000 hosts cost 4,999 tunnel packets and 19,996 control packets. At a fixed rate for each VM, the fleet's total is quadratic.

## Options

| Option | Verdict |
|---|---|
| Answer from the inventory's `ip` | Reported VMs have none, and guests change and share addresses. An answer for a stopped VM, or for an address that has failed over, is wrong |
| Answer from a learned table | Costs no packet, but an outdated entry is a wrong answer, and the requester's rules would have to be evaluated for a reply that nobody sent |
| Rewrite the request to the owner's MAC address | A guest sees another frame than was sent, and an unmanaged host's bridge needs no help |
| Send it to the owner's host, and flood the guest's retry | No wrong answer, but an outdated entry costs 1 s, and a tool that asks once gets nothing |
| **Send it to the owner's host, and flood it after 200 ms without an answer** | Chosen. The table is only a hint, so it needs no aging, no agreement between hosts and no storage |

The timeout has to see the answer. On an adopted host the classifier would deliver it, so it punts ARP and advertisements, but only for a guest that has asked within a second on a large network.
Punting them always would have made every neighbor probe of every network depend on `overlayd`.

Three cases were not obvious:

- RFC 826 has every receiver update its cache from a request's sender fields. A new VM that reuses an address relies on that if it sends no announcement, and so does a kernel VXLAN device
  that learns. The first request with new sender fields is therefore flooded.
- A late flood could undo a failover of the sender's own address. It is dropped if that address has changed its owner meanwhile.
- A VM that the rules separate from the requester could claim the address, and answer into the filter. Only an answer that the rules allow ends the timeout.

Networks with at most 8 other hosts flood as before. The gain there is a few packets, and guests then see exactly what they saw with kernel VXLAN. There is no switch for a large network whose guests must see every request.

## Results

`build/tests/bin/measure_broadcast 5000` runs 5,000 engines on in-memory links, so its CPU times exclude system calls. One run, on a loaded machine.

| A request and its reply, between idle hosts | Tunnel packets | Control packets | CPU of the requester's host |
|---|---|---|---|
| Flooded, as every request was | 5,000 | 20,000 | 130 ms |
| For a known address | 2 | 8 | 0.2 ms |

The request's own share is 5 packets: itself, a lease exchange before it and one after it.
