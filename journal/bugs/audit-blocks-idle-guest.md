# Audit blocks idle guest

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A port is identified only by its `interface` name, because its guest has been idle since before the take-over. `--default deny --audit true` blocks it until the guest sends, without a warning.

**Likely cause:** `identify_ports` gets `!allows_all()`, which ignores the audit (`src/bridge/port_binder.cc:464`, `src/bridge/port_identity.cc:43`).

**Test:** `tests/regression/rules/audit-blocks-idle-guest.py`.
