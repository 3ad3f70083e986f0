# Shortcuts only on positive knowledge

Path selection listed the filters that it knew, and took the bypass for all others. Testers found six kinds that it skipped. Now a shortcut needs every part that it skips to be
listed and understood. `tests/regression/public_reports/drop-at-every-hook.py` adds 53 drops in turn, under the packaged user, and its control shows that each applies under kernel VXLAN.

## Listing netfilter's hooks

| Option | Verdict |
|---|---|
| `NFNL_SUBSYS_HOOK` | Chosen where it exists. It names each hook's function, so a list of known functions decides. Debian's 6.12 has it. Debian's 6.1 and the test kernel do not |
| Without it, select the slow path | Debian 12 would have no fast path |
| Read the hook arrays from kernel memory with BPF | Complete on every kernel with BTF, but it depends on private structures, and needs helpers that only GPL programs may call. Not built |
| List the BPF links | Chosen as the fallback. It misses the hooks of modules, such as IPVS |

A link's information does not name its network namespace, so one program in a container would end the host's fast path. Linux refuses a BPF hook the priority of another hook
in the same namespace, so `overlayd` attaches an accepting program there for a moment, once for each new link. If that succeeds, the link is elsewhere. Removing the probe drops the packets that wait in an NFQUEUE.

## Legacy tables without root

No request lists them. `IPT_SO_GET_ENTRIES` loads no module, unlike `IPT_SO_GET_INFO`, but both create the namespace's copy of a table that the kernel has. The copies are empty, and cost
the host's other packets one more hook each. `CAP_DAC_READ_SEARCH` would avoid that, but lets the daemon read every file.

## Unknown attributes

A bridge or port attribute above the last known one ends the bypass unless it is 0. A future kernel with a new default that is not 0 therefore gets the bridged path, and `status` names the attribute.

## The input route

Direct decapsulation skips the route lookup, and with it `rp_filter` and the routing rules. Each peer's input route is therefore queried for each uplink. If one is refused, the whole host receives through the stack.
The first test for this passed without the fix: an occasional punt met the rule, and then blocked the frames behind it. The test now also requires a reason in the status.

## Ending the shortcuts at each change

In three runs of 40,000 datagrams, with about 21 pairs of nftables transactions and port changes on both hosts, none was lost or reordered. 1 to 6% took the slow path, and 7 to 13% the bridged one.
The machine was overloaded, so the cost in speed was not measured.
