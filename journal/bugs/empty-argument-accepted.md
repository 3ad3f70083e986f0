# An empty argument, as from an unset shell variable, changes the fleet

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger and observed,** each with exit 0, in 3 of 3 runs:
- `stage switched --rack ""` switches every host without a rack, which after `import` is the whole fleet.
- `rollout start --canary ""` runs without a canary.
- `host set NAME --exempt ""` and `network set NAME --omit-tags-to-fit ""` set the value to false.

**Cause:** CLI11 converts an empty string to the type's zero; `select_hosts` (src/controller/operator_commands.cc) matches `""` with the missing rack.

**Fix:** `run_program` refuses an empty value for every numeric and Boolean option, and `overlayctl` for every list option.

**Cost:** `--rack ""` no longer selects the hosts without a rack; name them with `--hosts`.

**Tests:** `tests/regression/operator/empty-argument-accepted.py`.
