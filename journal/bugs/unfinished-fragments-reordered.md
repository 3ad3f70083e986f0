# A fragment leaves its flow if its VM has meanwhile left over 64 other datagrams unfinished

Status: fixed up to 65,536 datagrams; see the last paragraph. Severity 2. Found by a developer. The rest of [interleaved-fragments-reordered](interleaved-fragments-reordered.md).

**Trigger:** Between the first and the last fragment of a datagram, a VM begins at least 128 others, and leaves over 64 of them unfinished. The underlay's paths differ in delay.
After a handover, a crash or a move, the datagrams from before it count as unfinished.

**Why it stays:** A guest can leave any number of datagrams incomplete, so every finite table has this case. Linux itself discards an IPv4 datagram after 64 other fragments from the same
source address (`ipfrag_max_dist`).

**Not tried:** An independent model reviewer proposed to hash without ports for a VM whose table overflows. That change of lanes would itself reorder all the VM's flows, unless every lane to
every peer is drained first.

**Test:** `tests/regression/adoption/unfinished-fragments-reordered.py`.

**Rejected, by reading the code: no table, and no ports in the hash of fragmentable traffic.** Linux sends a socket's small datagrams with DF and fragments its large ones, so that would cover all UDP, and TCP that a gateway fragments.
Every such flow would change its lane at a handover from 0.4.0, and nothing drains a lane toward an unmanaged host. Hosts also name lanes by this hash in a move, so a mixed fleet would release the wrong ones.
All UDP between two VMs would take one path, too. A larger table would pass the script and only move the bound.

**Change:** unfinished datagrams overflow into a table that a worker's VMs share, and in which the largest holder loses its oldest entries. That does only move the bound, but to the number of IPv4 identifications,
beyond which two addresses' datagrams cannot be reassembled anyway. It survives a handover. A crash and a move still keep 128 datagrams.
A drain at each eviction was not built: nothing drains a path toward an unmanaged host, and a guest could make every fragment cost two round trips.
