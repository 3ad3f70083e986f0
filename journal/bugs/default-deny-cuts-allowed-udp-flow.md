# Default deny cuts allowed udp flow

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `--stateful true` comes before `--default deny`, and an open UDP flow's server sends first. After the second edit the flow gets no reply for 300 s (measured: 300.9 s), although its rule exists and its client keeps sending. `trace` allows the reply. The client's packets do not cure it.

**Likely cause:** The allowed datagram records `kAcceptedFlow`, which a sent datagram never changes (`src/policy/connection_table.h:98`). Only an audit has a phase that can be reversed.

**Test:** `tests/regression/rules/default-deny-cuts-allowed-udp-flow.py`.
