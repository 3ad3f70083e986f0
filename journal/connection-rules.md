# Rules with ports and connection state, in overlayd and in the kernel

## The problem

Rules matched only tags and had no state, so "web may reach db on TCP 5432, and replies are allowed" could not be written. There were three
evaluators: `datapath::Policy`, a copy of its loop in the classifier with bit sets in every source's entry, and a bit for each pair of local guests.
The classifier punted each denied packet, which put the sender's whole flow group on the slow path. Every rule change rewrote every source's entry.

## The compiled form

| Option | Why not, or why |
|---|---|
| Scan the rules whose tags match | 256 steps if all rules have the same tags, which is the benchmark's case |
| Binary search over port intervals | 9 dependent loads, twice for a reply, and a loop for the verifier. Not built |
| A radix tree (class, 10 bits, 6 bits) to a 256-bit set | Chosen: 3 loads and no loop. About 27 KiB for the benchmark's rules |

The sets for tags are found in the compiled form, by a hash table without overflow. So the classifier's entry for a remote VM has its tags, and no longer
depends on the rules. That made it possible to judge after decapsulation, where a stale entry could not have been answered with a punt.

An unknown port or protocol is one more class, whose set has every denial that could apply. Fragments therefore need no case of their own in the evaluation.

## Where the state is

Only the host of the VM that opens a connection needs an entry, since the rules themselves admit the other direction. A SYN flood then costs a server nothing
that matters, and a reply is judged against the present rules, so removing a rule needs no pass over a table.

| Option | Why not, or why |
|---|---|
| A BPF hash map | A system call for each frame in overlayd, and a second design for vhost-user hosts |
| One table for the host, with quotas | Lazy expiry needs a sweeper for the accounts, and full buckets cross tenants |
| A 64-bit entry with a keyed fingerprint | One word is the simplest to share, but a forged reply matches with about 2^-36 at 50,000 entries |
| 48-byte entries with whole IPv6 addresses | Two dependent cache misses |
| A table for each VM, with 16-byte entries | Chosen. It is exact for IPv4, and a writer can die at any instruction |

A preallocated array would have cost every adopted host its memory. The tables are in arrays that overlayd adds to a map of maps. Each addition waits for an
RCU grace period, so it adds many tables at once.

With 8 buckets of 4 entries for each key, the test refuses no connection up to 65,000, and under 100 up to 100,000.

Picking up a connection from any segment has a hole: if the rules also allow the other direction, the server picks it up as its own, and it outlasts its rule.
So an accepted connection gets an entry of the lowest priority that says so. The first version wrote it only if the server could open such a connection at that time.
Writing the property test's model showed that a rule added later reopens the hole, so each SYN-ACK now writes it.

## Connections that are older than the table

The first version learned a connection only from its opener. A download then stalled for good at a take-over, because the client sends only in answer to the server.

| Option | Why not, or why |
|---|---|
| Admit every ACK for 2 hours, TCP's keep-alive interval | That is "any segment without SYN" on every newly adopted host, and still breaks longer idle connections |
| Turn the denied segment into a keep-alive probe in the classifier | `bpf_skb_change_tail` refuses packets with the encapsulation flag, and it would be written twice. Not built |
| Admit for 1 to 2 s, and then let overlayd send the probe | Chosen. Busy connections lose nothing, and idle ones wait for at most a second and a retransmission |

## The verifier

- Linux 6.1 refused the first version that landed ("back-edge"): clang had made a loop's back edge a fall-through. It had been loaded only on 7.3. All loops are now unrolled.
- Clang 14 crashes on `__builtin_ctzll` for BPF.
- A global function whose parameter contains a `std::array` makes the kernel reject the type information. The program then still loads, but is verified at every call.
- The stack was full, so the rules run beside the large functions instead of below them, with their values in per-CPU memory.
- Verified instructions of the ingress and egress programs: 244,000 and 208,000 on 6.1, 146,000 and 108,000 on 6.12, and 14,000 and 9,000 on 7.3.

## Speed

The machine's load average was 90 to 180 throughout, and single runs differed by a third. Each change was therefore judged by the rules' share of the
worker's samples in `rules-vhost-64`, in two runs. The goal of 0.85 needs a share of 15%.

| Change | Share | Kept |
|---|---|---|
| Each received frame is judged alone. Sent frames already load their entries for a whole batch | 38.1%, 37.0% | |
| A pass over each received batch loads its entries | 32.5%, 33.8% | Yes |
| Masks instead of branches select the deciding word | 33.6%, 34.8% | No |

Before the second row, one load from the table had 36% of the samples in `admit_frame`. Afterward the profile is flat. About a fifth of that function matches the
sender's tags, and a third walks the radix tree and intersects the sets.
In the classifier, the rules' functions had about 3.3% of all samples, half of which are the generator's or idle. [The page](../docs/rules-internals.md#speed) has the rates.

The first benchmark was wrong. Its mirror swapped each frame's IP addresses and ports, so the host no longer recognized its delivered frames, and spent two thirds of
its time searching for them, with and without rules. The ratio of 0.90 that it gave for vhost-user meant nothing. The guests now send both directions.

## Next steps

- The vhost-user goal needs fewer instructions, not fewer cache misses. A cache in each worker could remember, for one tick of the table's clock, the verdict on a
  flow's plain packets and that its entry is fresh. A SYN, a FIN, a reset or a fragment would bypass it, and a change of rules or tags would clear it. The estimate is a share of about 20%. It was not built.
- Smaller steps: pass the packet that the first pass has parsed to `admit_frame`, and keep each VM's rule sets with its tags.
- Tables have one size. A VM with few connections still takes 2.1 MiB.
