# A migration discards the unread UDP segmentation packets of a local sender

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** 0 of 100 datagrams that a neighbor sent with `UDP_SEGMENT` in the downtime followed the guest.

**Cause:** The segmenter accepted only TCP, and the reader of the guest's queue ignored what it rejected.

**Fix:** It also splits UDP. What it cannot parse, such as segmentation inside a guest's own tunnel, counts as
`drop_invalid_frame`.

**Test:** `tests/regression/adoption/migration-drops-udp-segments.py`. `OffloadTest.UdpSegmentsHaveCorrectLengthsAndChecksums`.
