# Rules drop small buffer signal

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of ports and uplinks.

**Trigger and effect:** A network denies by default and allows only UDP, and the receiver has no `MRG_RXBUF`. A packet above its buffer size gets neither an ICMP error nor an event.

**Likely cause:** The port returns its reply as a frame of the guest (src/io/vhost/port.cc:95), so the rules drop it. Confirmed by `drop_policy`. journal/bugs/small-buffer-gets-no-signal.md names it as a cost, and the manual does not.

**Test:** `tests/regression/ports/rules-drop-small-buffer-signal.py`.
