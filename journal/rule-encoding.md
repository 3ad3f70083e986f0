# How rules are stored, named and counted

## Problem

Rules gained protocols, ports and ICMP types. Release 0.4.0 ignores protobuf fields that it does not know, so it would read
"allow web to db on TCP 5432" as "allow web to db". It can get such a rule from a controller, from a replica of its own release that
passes unknown fields on, or in a handover.

## Options

| Option | Verdict |
|---|---|
| The controller encodes other tables for an old host | It covers one of the three ways, and ends the sharing of a network's encoding between hosts |
| The controller refuses the old host | A downgraded host would lose the updates of all its networks |
| A rule with a protocol has its action in a new field | Chosen. Every old reader sees a denial, however the rule has reached it |

A denial cuts tenants off, so the controller also refuses a change that would give an old host such a rule or such a VM. Only a downgrade
is left, and `status` names that host. With the real 0.4.0 after a downgrade, both the allowed and the denied port were closed. Its `overlayctl`
exported the rule as a denial, and its `apply` was refused.

A replica of 0.4.0 keeps unknown fields inside a network, but would drop the tag names from its checkpoints. Entries with names therefore have
schema version 3, at which it exits. Fleets that name no tag can still run it.

Unmanaged hosts only cause a warning, because every fleet starts with them, and writing the rules before the cutover is the normal order.
A wrong first guess: the warning was given only if two VMs were on unmanaged hosts, on the assumption that a managed sender judges too. Only the receiver
does. `trace` had the same error, and said `drop_policy` for frames that an unmanaged host delivers.

## A rule's identity

A stored ID would have to be in the file to survive an export, and hand-written files and the data of earlier releases have none. A hash of the
rule's content needs no storage, and makes `rule add` idempotent. It has 32 bits, so that an operator can type it. Two different rules of a network with 256 collide
with a probability of 8 in a million, and the controller then refuses the edit.

## Counters

Telemetry goes through etcd once a second. With 256 rules on 1,000 hosts, counters would add about 4 MB a second, whether or not anybody looks. So `rule list` and
`rule drops` ask the hosts with one shared command, and Prometheus reads each host. `rule list` took 0.16 to 0.21 s with 1,000 mock hosts, whose answers are empty.

## The time for a change

`tests/control/measure_scale.py --hosts 1000 --vms 35000 --phases rules` adds and removes the 256th rule of a network on all hosts, and times
`overlayctl --wait`. Three controllers, etcd, the mock hosts and the clients shared 4 CPUs of a busy machine. The goal is 500 ms.

| | Median of 20, in three runs | Maximum |
|---|---|---|
| No other change | 247, 270, 282 ms | 348, 377, 443 ms |
| With 200 changes of VMs a second | 321, 324, 384 ms | **964, 950, 1,393 ms** |

In the second row the CPUs were saturated: the controllers ran for 23 s and waited for a CPU for 100 s. Each host gets the network's whole record, 4.9 kB. Deltas
for single rules were not tried. A mock host compiles no rules.
