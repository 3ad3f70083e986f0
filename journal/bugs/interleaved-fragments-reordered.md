# A fragment leaves its flow if 64 other datagrams of its VM precede it

Status: open. Severity 2. A documented limit, reproduced by a model that reviewed those.

**Trigger:** A VM sends 64 other fragmented datagrams between the first and the last fragment of one, and the underlay's paths differ by 50 ms.

**Observed:** The flow's next datagram overtakes that fragment in 14 of 16 flows. With 8 datagrams between them, in none.

**Why it stays:** A later fragment has no ports, so only a stored entry gives its flow. A guest can leave any number of datagrams incomplete, so every finite table has this
case, and a larger one only moves it. Linux itself discards an IPv4 datagram after 64 other fragments from the same source address (`ipfrag_max_dist`).
The stateless alternative is to hash all packets without their ports, which would put all flows of two VMs on one lane, and change every lane in an upgrade.

**Review:** An independent model reviewer rejected this argument: a host could hash without ports only for a VM whose table overflows. That fix was **not tried**.

**Test:** `tests/regression/adoption/interleaved-fragments-reordered.py`, an expected failure.
