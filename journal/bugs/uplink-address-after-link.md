# An adopted host receives no VXLAN after its uplink is re-created and gets its address late

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** After the uplink was created again and got its address 3 s later, no inbound frame arrived until some other
link event.

**Cause:** overlayd listened only to link events, and finds the uplink by its address.

**Fix:** It also listens to address events, and looks for the uplink once a second.

**Test:** `tests/regression/adoption/uplink-address-after-link.py`, `tests/regression/adoption/kernel-state-changes.py`.
