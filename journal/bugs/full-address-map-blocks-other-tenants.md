# Full address map blocks other tenants

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** From then on, the host binds no port of any network. Another tenant's new VM never exchanges a frame, although `vm add --wait` exits 0. A hand-back fails too, because of `large-network-blocks-hand-back.py`.

**Likely cause:** Confirmed by the host's error. `address_map` has a fixed size (`src/bridge/classifier/maps.h:33`), and a gateway's network enters all its remote addresses. `set_entry` throws (`src/bridge/port_binder.cc:732`), which ends the loop over all groups (`src/bridge/port_binder_groups.cc:203`). `src/daemon/adopted/adopted_ports.cc:702` retries the same round for ever.

**Test:** `tests/regression/limits/full-address-map-blocks-other-tenants.py`.
