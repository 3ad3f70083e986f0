# A packet that exceeds a guest's unmergeable buffers is dropped without a signal

Status: fixed for IP unicast. Severity 3. Found by an independent model tester of tenants and guests.

**Trigger:** a jumbo frame for a vhost-user guest with `mrg_rxbuf=off`. Only `drop_buffer_too_small` showed it.

**Cause:** only the sending host checks sizes, and it cannot know the guest's buffers.

**Fix:** the port acts as a router before a smaller link. It fragments IPv4 without DF, and answers other unicast IP packets with ICMP in the guest's name.

**Cost:** the rules judge that answer as the guest's frame, and a handover drops one that is not yet read.

Other frames: [small-buffer-gets-no-event](small-buffer-gets-no-event.md).

**Test:** `tests/regression/devices/small-buffer-gets-no-signal.py`.
