# A hand-back drops the frames of a peer's further addresses

Status: fixed. Severity 2. Found by an independent model tester of adoption. A regression from f745e51.

**Observed:** 424 to 914 of about 95,000 frames were lost when the handed-back host got its tables 100 ms after the sender.

**Cause:** The sender stopped using aliases when its tables called the receiver unmanaged, without a lease request that said so. The
receiver still required them.

**Fix:** A sender with a further address keeps its lease and its aliases until the receiver has answered such a request, or has been
silent for 200 ms. Any other sender only sends the request. The first attempt made every sender wait, which failed
`HandBack.ALaneOnGeneveDrainsInOneRoundTripWhenItsPeerBecomesUnmanaged`.

**Cost:** Such a sender changes to unleased frames one round trip later.

**Tests:** `tests/regression/adoption/hand-back-drops-further-address.py`, `Aliases.AReceiverThatMissesItsHandBackLosesNoFrameOfAGateway`.
