#!/usr/bin/env bash
# Runs scenarios/thousand-local.toml unchanged. Needs an otherwise idle 32-core machine.
# --control runs a quarter of the fleet.
# Exit status: 0 if it reaches `contracted` with no violation, 1 if not, 2 if the lab judged nothing.
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
options=()
[[ ${1-} == --control ]] && options=(--scale 0.25)
"${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlay-lab run scenarios/thousand-local.toml --seed 5150 "${options[@]}" --report "$work_directory/report.json"
grep -qs '"violations"' "$work_directory/report.json" || { echo "SETUP: the lab judged nothing"; exit 2; }
python3 - "$work_directory/report.json" <<'END'
import json
import sys

report = json.load(open(sys.argv[1]))
violations = {name: count for name, count in report["violations"].items() if count}
has_failed = bool(violations or report["failures"]) or report["final_stage"] != "contracted"
print(f"{'BUG' if has_failed else 'OK'}: stage {report['final_stage']}, violations {violations}, "
      f"verdict {report['verdict']}")
sys.exit(has_failed)
END
