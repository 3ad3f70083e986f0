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

### The end of an audit

An audit delivers a denied datagram, so the host recorded its flow as the peer's. Otherwise the VM's answer would open a flow that outlasts the audit. But the same two packets are also
the reply and the next request of a flow that is older than the table, whose replies were then denied for 5 minutes after the audit.

| Option | Why not, or why |
|---|---|
| Take the lower port, or the one that a rule names, for the server's | A guess, and wrong for rules without ports |
| A shorter timeout | It only shortens the loss |
| A phase of its own, which the VM's first datagram after the audit turns into an open flow | Chosen. That datagram is one with which the rules let the VM open a flow |

The cost: if the peer did open the flow, and the VM may send to the peer's port, an answer after the audit keeps the flow open. Before, that took 5 minutes.

## The bits for pairs of local guests

`SteeringSlot::denied_sources` was the third evaluator, and it stays. The programs of 0.4.0 read it while they run during a handover in either direction, and its removal would change
the layout of a map that both releases share. It is also the verdict while a network's compiled rules cannot be stored. One flag for each port could serve that case by denying everything, but
would drop the frames that the rules allow. It can go with the support for 0.4.0.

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

## The shortcut

With those changes a vhost-user host had 0.44 to 0.61 of its rate without rules. The plan was a verdict cache for each worker.

| Option | Why not, or why |
|---|---|
| A cache of verdicts by flow, valid for one tick | Not built. 50,000 flows have 200,000 keys, by direction and by role. With Zipf's distribution, 32,768 entries would hit an estimated 75%. Each probe would miss the processor's cache as the table does, and each change of a tag, a rule or a phase would have to reach it |
| Evaluate everything each time, but only read, and without unpredictable branches | Chosen. Nothing can be stale, and the cost does not depend on a hit rate |

The shares are of `perf record` in `rules-vhost-64` and `rules-adopted-64`, two runs each, on an Intel Xeon with Linux 7.3 at a load average of 50 to 110. It has no cycle counter.
Each row includes those above it.

| Change in overlayd | Share of the worker's samples |
|---|---|
| Before | 37.4%, 37.6% |
| Steady packets in three passes over a batch, without a branch on the ports. One parse instead of two, and a cache of tag lists | 22.9%, 22.9% |
| A rule set is one AVX2 register, and the port tree has a pass of its own | 20.7%, 18.7%, and later 19.3%, 19.2% |
| The tree's leaves are prefetched, and a reply's rule is selected only if the frame needs an entry | 18.6%, 18.0% |

| Change in the classifier | Share of the kernel's samples |
|---|---|
| Before, without `bpf_skb_load_bytes` | 6.4%, 6.2% |
| One function for each direction, with direct access to the packet | 5.5%, 5.8% |
| At most 4 tags, which are compared with branches | 5.3%, 5.2% |

The guess for the classifier was a gain of 40%, from about twelve calls fewer. It gained a sixth. The calls were not the cost: between two frames the kernel's own path evicts the
first-level cache, so each of about ten dependent loads waits, and BPF has neither batches nor a prefetch. The one load from the connection table has a fifth of the samples.

The verifier checks 240,000 and 207,000 instructions on 6.1, and 148,000 and 107,000 on 6.12, which is as before.

Three alternations of 292ff587 and d6d0b42d on that machine, at a load average of 60 to 110, show mainly its noise:

| Case | Before | After |
|---|---|---|
| `rules-vhost-64`, M frames/s per core | 2.66, 2.87, 3.48 | 4.85, 2.98, 4.97 |
| Its ratio to no rules | 0.99, 0.83, 0.60 | 0.97, 0.50, 0.83 |
| `rules-adopted-64` | 0.89, 1.10, 0.77 | 0.83, 0.77, 0.96 |
| `rules-adopted-64-iptables` | 1.86, 1.41, 1.80 | 2.73, 1.76, 2.13 |

### The roofline

A vhost-user worker without rules needs 100 to 145 ns for a frame on the idle machine, so 0.85 leaves the rules 18 to 25 ns. Half of the frames need one line of a 2 MiB table in 4 KiB pages.
Prefetching hides that line's latency but not its page walk, which blocks the prefetch instruction for a tenth of the rules' samples. The rest is roughly 250 instructions for a received
frame and 120 for a sent one, by the disassembly. At 3 instructions a cycle and 3 GHz, that is 20 ns on average. So the goal is at the limit of this design.

An adopted host needs 3 to 4 us of CPU time for a frame, most of it in the TAP devices and the guests' system calls. Twice the rate of iptables depends on that path and not on the rules:
without any rules the first measurement would have given 1.44 / 0.81 = 1.8.

## Next steps

- Eight frames at once with gathers, or a table of verdicts by leaf for each pair of tag lists, would remove about a third of the remaining instructions.
- Tables in huge pages would remove the page walks. Shared memory has none by default.
- Tables have one size. A VM with few connections still takes 2.1 MiB.
