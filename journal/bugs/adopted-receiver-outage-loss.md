# VXLAN frames for an adopted host are not sent again after a brief outage

Status: open. Severity 2. Found by a developer, as the limit of the fix for [K27](k27-brief-outage-loss.md).

**How it shows:** a frame that the underlay drops is lost if a later one arrives. In Geneve it is sent again.

**Cause:** these frames have no sequence numbers. Linux drops a VXLAN packet with reserved bits, and a hand-back can give a frame in flight to the kernel, even while `overlayd` is down.
The classifier also overwrites some of those bits with its arrival epoch. The end of a long detour can likewise still repeat such frames.

**Not tried:** a narrower arrival epoch, with a classifier that clears the number for the kernel and stays attached until the last lease has ended.

**Test:** `tests/regression/adoption/adopted-receiver-outage-loss.py`, an expected failure.
