# K18: tag rules judge a shared or gateway address by the wrong VM if the sender runs 0.3.0

Status: the shared address is fixed, and the new VM is open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Trigger:** The sender's host runs `$RELEASE_0_3_0/overlayd`. A denied VM sends from an address that it shares. In another network, a VM is added beside the gateway while the receiver reaches no controller.

**Observed:** All 199 to 200 from the shared address and all 200 from the new VM arrive, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** 0.3.0 sends no alias, so the receiver still guesses the VM (src/datapath/extra_addresses.cc).

**Fix of the shared address:** A frame with neither an alias nor a tag option passes only if the rules allow every VM of its host that may use
its address. In Geneve without `omit_tags_to_fit`, such a frame is from a VM without tags, and is judged so. That also closes the second case in Geneve.

**Cost:** If an allowed and a denied VM share an address on one such host, the allowed one's VXLAN frames from it are dropped too. The two send identical packets.

**Why the new VM stays open in VXLAN:** Take two runs in which the receiver misses one revision that the sender has. In one, the revision adds a VM with
the address X, which sends a frame. In the other, it changes something else, and the gateway sends the same frame from X. The receiver gets the same packets in both.
A kernel tells nothing about its VMs, and 0.3.0 only a revision number. So a receiver that drops the frame in the first run drops it in the second, which breaks P7 for a gateway
whenever any host lags. The controller could keep the VM from its host until all other hosts have it, but then one absent host blocks every new VM, and a kernel
never waits for that. Upgrading or adopting the gateway's host ends the exposure, and a gateway alone on its host has none.

**Review:** an independent model reviewer found that this does not show that no fix exists, since a fix may cost availability. Two are untried. The controller could defer only a VM that is placed
beside a gateway on such a host, in a network with rules. Or the receiver could drop ambiguous frames while a 0.3.0 sender's revision is ahead of its own.

**Test:** `tests/regression/record/k18-previous-release-sender-tags.py`, an expected failure. `Aliases.AFrameWithoutAnAliasPassesOnlyIfEveryPossibleSenderMay` shows the fixed part.
