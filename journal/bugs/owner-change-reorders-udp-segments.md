# `take-over` and `hand-back` reorder a guest's UDP with segmentation offload

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** The 60 datagrams of one packet arrived after later ones.

**Cause and fix:** Those of [port-hold-leaks-to-other-network](port-hold-leaks-to-other-network.md), in the hold queue of `overlay-adopt`.

**Test:** `tests/regression/adoption/owner-change-reorders-udp-segments.py` (Extended).
