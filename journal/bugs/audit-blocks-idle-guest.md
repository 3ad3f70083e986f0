# Audit blocks idle guest

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A port is identified only by its `interface` name, because its guest has been idle since before the take-over. `--default deny --audit true` blocks it until the guest sends, without a warning.

**Cause:** A network with any denial needed stronger evidence of a port's identity, also in an audit.

**Fix:** An audited network identifies ports as one without rules does, and so does `take-over`. It no longer drops the frames of a gateway's unconfirmed addresses either.

**Test:** `tests/regression/rules/audit-blocks-idle-guest.py`.
