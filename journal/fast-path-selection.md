# Where the fast path may be used

The classifier's packets skip the IP stack, and on the bypass also the bridge. P8 says that the host's filters keep their effect.
[docs/fast-path.md](../docs/fast-path.md#the-choice-of-path) has the resulting rules.

## The firewall

| Option | Verdict |
|---|---|
| Any rule on the host selects the slow path | Simple, but nearly every real host has rules: libvirt and Docker alone add some |
| Send through the kernel's VXLAN device, so that the `output` chains run | A prototype reached 1.21 times the kernel's small-frame rate instead of 1.61, and had wrong outer checksums |
| Infer the firewall's verdict from `overlayd`'s own probes | It misses rules that depend on the size, on chance or on a rate, and rules that change or count packets |
| **Evaluate the rules for a partly known packet** | Chosen. A rule that is not understood costs speed, never correctness |

nftables and iptables-legacy are converted to one small form (`io/firewall/ruleset.h`), whose registers know each bit or do not. One evaluator then serves tunnel packets and bridged frames.
`tests/adopt/path_selection_test.cc` writes 42 real configurations with `nft`, both `iptables`, `ebtables`, `tc` and `ip xfrm`.

Received packets can always go up the stack, so the evaluation decides less there. The trap is that Geneve goes up as VXLAN: an operator who closes VXLAN's port after `finalize` would lose every
frame. So Geneve takes that way only if both ports are treated alike.

An accepting rule's counter is not treated as an effect. Every iptables rule has one, so no host with an `OUTPUT` rule would have had the fast path.

**Failure:** the first reader opened a netfilter socket for each read. Closing one waits for an RCU grace period after any deletion, which stalled the control thread for 40 ms under VM churn.

## Next hops

| Option | Verdict |
|---|---|
| `bpf_fib_lookup` | Needs forwarding enabled on the device, and does not refresh neighbor entries |
| `bpf_redirect_neigh` without a gateway | 1.46 against 1.61 in the prototype, and it needs the device beforehand, so it cannot follow ECMP |
| MAC addresses in a map | The fastest, but `overlayd` must keep entries fresh that the stack never uses, and two ARP queues would reorder frames |
| **The route in a map, and `bpf_redirect_neigh` with its gateway** | Chosen. One neighbor lookup for each packet. Its cost by itself was not measured |

## One transmit queue

A lane socket keeps its queue, but a redirected packet gets that of the sending CPU (XPS). Setting the packet's hash or `queue_mapping` from BPF does not help, because XPS comes first.
Only the `skbedit` action makes Linux skip the selection. Clearing the XPS maps would need write access to `/sys`, and would change the host's other traffic.
Giving the packet the lane's socket with `bpf_sk_assign` was rejected, because such a packet holds no reference to the socket while it waits in a qdisc.

## Not built: GRO for Geneve

An idle `external` Geneve device would let the uplink's GRO merge Geneve. It binds port 6081 on all addresses, so `overlayd` must first move its Geneve sockets to another port, without loss, also in a
handover from release 0.4.0. A socket lookup program cannot select the device's socket on another port instead: a socket map needs `sk_user_data`, which the tunnel has taken.
