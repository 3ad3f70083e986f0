#!/usr/bin/env bash
# Delays half of the paths under a bulk stream. Run it as root from the project's root.
# --control uses a delay below the fence's timeout.
# Exit status: 0 if the lab passes, 1 if it reports a violation, 2 otherwise.
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
edit=
[[ ${1-} == --control ]] && edit='s/extra_ms = 350/extra_ms = 30/'
sed "$edit" "${0%.sh}.toml" >"$work_directory/scenario.toml"
"${OVERLAY_BIN_DIRECTORY:-build/bin}"/overlay-lab run "$work_directory/scenario.toml" --seed $RANDOM >"$work_directory/log" 2>&1 &&
  { echo "OK: no frame was lost"; exit 0; }
cat "$work_directory/log"
violation=$(grep -m 1 -E '^  [a-z_]+: [0-9]' "$work_directory/log") || { echo "SETUP: the run was void"; exit 2; }
echo "BUG:$violation"
exit 1
