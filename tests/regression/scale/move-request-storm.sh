#!/usr/bin/env bash
# Moves a VM of a network that spans 250 hosts. Only loss is judged, because the scenario's slow
# fabric delays every frame. --control leaves out the move.
# Exit status: 0 if no frame is lost, 1 if one is, 2 if the lab wrote no report.
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
edit=
[[ ${1-} == --control ]] && edit='/^action = "move_vm"/,/^to = /c action = "wait"'
sed "$edit" "$(dirname "$0")/move-request-storm.toml" >"$work_directory/scenario.toml"
"${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlay-lab run "$work_directory/scenario.toml" --seed 3 --report "$work_directory/report.json"
loss_count=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["violations"]["unexplained_loss"])' <"$work_directory/report.json") ||
  { echo "SETUP: the lab wrote no report"; exit 2; }
echo "$loss_count frames lost"
((loss_count == 0))
