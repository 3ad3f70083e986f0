#!/usr/bin/env bash
# Switches 1,000 hosts under traffic. Needs an otherwise idle 32-core machine, so `run` leaves it out:
# start it with bash, as root, from the project's root. --control leaves out the stage change.
# Exit status: 0 if no frame or signal is lost, 1 if one is, 2 if the lab wrote no report.
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
edit=
[[ ${1-} == --control ]] && edit='s/^action = "stage"/action = "wait"/; /^stage = /d'
sed "$edit" "$(dirname "$0")/switch-request-storm.toml" >"$work_directory/scenario.toml"
"${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlay-lab run "$work_directory/scenario.toml" --seed $RANDOM --report "$work_directory/report.json"
[[ -s $work_directory/report.json ]] || { echo "SETUP: the lab wrote no report"; exit 2; }
python3 - "$work_directory/report.json" <<'END'
import json
import sys

report = json.load(open(sys.argv[1]))
violations = {name: count for name, count in report["violations"].items() if count}
request_count = report["machines"][0]["fabric"]["counters"]["control_packets_by_message"]["lease_request"]
print(f"{'BUG' if violations else 'OK'}: result {report['result']}, violations {violations}, {request_count} lease requests")
sys.exit(bool(violations))
END
