#!/bin/bash
# After take-over --force with VXLAN devices on UDP 8472, the fleet reaches finalize without an error,
# although the kernel still carries every frame in VXLAN and a default of "deny" is not enforced.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1 --default deny
for index in 1 2; do
    create_bridge "$index" 1
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
ping_guest 1 2
for index in 1 2; do take_over "$index" --force || exit 0; done
overlayctl --timeout 30 rollout start --to contracted --bake 1s --wait || exit 0
overlayctl --timeout 30 finalize --wait || exit 0
overlayctl status
ping_guest 1 2 || exit 0
echo "the finalized fleet delivers frames of a network whose default is deny"
exit 1
