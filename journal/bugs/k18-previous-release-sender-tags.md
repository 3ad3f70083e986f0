# K18: tag rules judge a shared or gateway address by the wrong VM if the sender runs 0.3.0

Status: open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Trigger:** The sender's host runs `$RELEASE_0_3_0/overlayd`. A denied VM sends from an address that it shares. In another network, a VM is added beside the gateway while the receiver reaches no controller.

**Observed:** All 199 to 200 from the shared address and all 200 from the new VM arrive, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** 0.3.0 sends no alias, so the receiver still guesses the VM (src/datapath/extra_addresses.cc). It could deliver only what every candidate may send, which would close the first case.

**Test:** `tests/regression/record/k18-previous-release-sender-tags.py`, an expected failure.
