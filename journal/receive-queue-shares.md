# Dividing the receive queue before packets enter it

## Problem

All tenants share a worker's UDP socket or AF_XDP ring, and the kernel drops any packet once that is full. Any tenant can fill it
([UDP](bugs/k14-unmanaged-sender-loses-frames.md), [AF_XDP](bugs/k14-xdp-overflow-drops-other-tenant.md)). Four attempts had the worker notice the backlog and then
limit senders, request frames again, or install a filter. A flood fills the socket in 3 ms, and the worker may not run at all in that time.

## Options

| Option | Verdict |
|---|---|
| Steer by VNI to several sockets, with the classic BPF program of `SO_REUSEPORT` | Not built. It needs no capability, and would isolate delay too. But GSO and GRO coalesce the datagrams of one source port whatever their VNIs, so one tenant's frames would reach two sockets and change order. Markers, fences and arrival epochs all rely on one FIFO. Networks would collide in a few sockets |
| A token bucket for each VNI | Not built. It needs the worker's capacity as a rate, and [drops frames that fit](bugs/filter-drops-frames-that-fit.md) |
| A dynamic threshold on each VNI's occupancy | Chosen |

A network is admitted while it occupies less than `weight` times the free space, as in a switch's shared buffer. The program adds a packet's cost, and the reader subtracts it,
in a map that both have in memory. There is no rate, no timer and no trigger. The queue remains one FIFO, so a marker is still read after its path's earlier frames.

| Queue | Capacity | Weight | A sole network gets | Before |
|---|---|---|---|---|
| UDP socket | 160 MiB of cost | 1 | 38,700 frames of 1,400 bytes, or 50,400 coalesced ones | About 29,000, or 46,000 |
| AF_XDP ring | 4,096 frames | 7 | 3,584 | 4,096 |

A larger ring would lock twice the memory, and release 0.4.0 could not import it.

## Details that mattered

- **A socket filter cannot see a packet's real memory.** The cost is an estimate, and the socket's limit rose from 64 to 512 MiB so that the shares bind first. A driver that
  uses a page for each small packet takes five times the estimate, and several floods can then still reach the limit.
- **`net.ipv4.udp_mem` limits all sockets together.** In a test guest with 768 MiB it was reached before one network's share, and the other network lost its packets.
- **The counts can drift,** when the kernel drops a charged packet or packets precede the program. The reader sets them to zero when it finds the queue empty and the total is not.
- **A coalesced run can hold several networks.** It is charged to the first. Before dropping one, the filter finds its second network, and admits the run if that is within its share.
  Testing every segment needs a loop, which the verifier refuses without `CAP_PERFMON`, or `bpf_loop`, which needs BTF that the kernel refuses for C++ names.
- **Release 0.4.0 inherits the program in a handover, and credits nothing.** That would stop all traffic after 80 MiB. The first version disabled the program in `Uplink::stop()`, and passed its
  unit test. A handover pauses the workers, and never calls `stop()`. `share-program-blocks-previous-release.py` lost its 97th batch. The program is now disabled in `export_position()`.
  On AF_XDP it stays enabled if the successor has imported the map, because the ring lasts only a few milliseconds.
- **The first filter did not load under the shipped unit.** Every test had passed, as root or on Linux 7.3. Without `CAP_PERFMON`, Linux 6.1 refuses an array index that a
  branch has chosen. `packaging/verify-package` found it, and `io_share_filter_test` now loads the filter that way. A kernel that refuses the filter costs a warning, not the start.
- **A handover from 0.4.0 keeps that release's XDP program.** Replacing it would forget where the fragments in flight have gone, so the shares begin with the next restart.

The XDP program was assembled by hand. It is now C++, and shares the admission code with the socket filter.

## Cost

Loading the filters prolongs a start with one worker from 31 to 38 ms at best, and from 41 to 54 ms in the median (12 alternating starts on a loaded machine).
The cost for each packet was not measured. The service needs `CAP_BPF`. `SenderLimits` stays: the shares decide who loses, but only limits at the senders shorten the other tenants' wait, and divide a network's share among its VMs.

## Results

| Script | 0.4.0 | With shares |
|---|---|---|
| `k14-unmanaged-sender-loses-frames`, load average 50 | 20 of 2,505 lost, median delay 16 ms | 0 of 2,507, 22 ms |
| `k14-xdp-overflow-drops-other-tenant` | 445 to 2,238 lost in a flood | 0 in eight floods |
| `filter-drops-frames-that-fit` | 0 lost | 0 lost |
