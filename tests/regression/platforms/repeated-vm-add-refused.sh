#!/bin/bash
# An identical "vm add --wait" exits 3 when it is repeated, for example after a timeout.
# docs/overlayctl.md says that --wait returns once the change is applied, "also if it is a repeat".
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
add_hosts
overlayctl network add tenant --vni 1
add_vm 1 1 tenant --wait
add_vm 1 1 tenant --wait || exit 1
