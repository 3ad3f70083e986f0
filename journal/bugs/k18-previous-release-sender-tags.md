# K18: tag rules judge a shared or gateway address by the wrong VM if the sender runs 0.3.0

Status: fixed, except for [one case](kernel-vm-passes-as-gateway.md). Severity 1. Found by an independent model tester of a whole cluster under load.

**Trigger:** The sender's host runs `$RELEASE_0_3_0/overlayd`. A denied VM sends from an address that it shares. In another network, a VM is added beside the gateway while the receiver reaches no controller.

**Observed:** All 199 to 200 from the shared address and all 200 from the new VM arrive, in 3 of 3 runs.

**Cause:** 0.3.0 and a kernel send no alias, so the receiver guesses the VM (src/datapath/membership/extra_addresses.cc).

**Fix of the shared address:** A frame with neither an alias nor a tag option passes only if the rules allow every VM of its host that may use
its address. In Geneve without `omit_tags_to_fit`, such a frame is from a VM without tags, and is judged so.

**Fix of the new VM:** An earlier entry argued that the receiver gets the same packets from the gateway and from a VM that it lacks. It overlooked
that the receiver can ask. It now holds the first frames of each unlisted address (src/datapath/membership/gateway_sources.h) until
- its witnesses confirm that it has missed no change, which also covers a kernel sender and a new VM's further addresses, and
- a managed sender answers a move's location request with "no such VM". 0.3.0 answers that from its tables, so there is no race with the witnesses' updates.

Held frames are judged by the tables of their release. The addresses of a removed VM are dropped for 5.1 s, because its host may still send from them.

**Rejected:** Deferring the VM in the controller lets one absent host block it, and a kernel does not wait. The sender's revision is
often ahead of a current receiver's, because a host gets only the changes that concern it.

**Cost**, only in a network with rules whose gateway is on such a host:
- The first frames of an address wait a round trip. They wait 5 ms more if a witness is silent, and 300 ms if all are.
- A receiver that lags, or reaches neither a witness nor a controller, loses the frames of new addresses after 6 s. Known ones go on.
- A network's addresses beyond 4,096 that were active within a second are dropped.
- If an allowed and a denied VM share an address on one such host, the allowed one's VXLAN frames from it are dropped too.

**What a receiver cannot know**, like any change of tags or rules that it has missed: a kernel host's VM is new and no witness that answers
has heard of it yet, or it takes an address that the gateway has just used (1 s on 0.3.0; for a kernel, [until the next answer](kernel-vm-takes-gateway-address.md)). With silent witnesses, a dead connection to a controller counts for up to 5 s.

**Tests:** `tests/regression/record/k18-previous-release-sender-tags.py`, and `GatewayWithoutAliases` and
`Aliases.AFrameWithoutAnAliasPassesOnlyIfEveryPossibleSenderMay` in `tests/datapath/aliases_test.cc`.
