#!/bin/bash
# A rule can be changed only by export, edit and apply. A VM that is added between export and apply is removed.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
add_hosts
overlayctl network add tenant --vni 1
overlayctl export >fleet.toml
add_vm 1 1 tenant
sed -i 's/^vni = 1$/&\nrules = [{ source_tag = 99, action = "deny" }]/' fleet.toml
grep -q source_tag fleet.toml
overlayctl apply fleet.toml || true
overlayctl export >result.toml
grep -q '"vm1"' result.toml || exit 1
