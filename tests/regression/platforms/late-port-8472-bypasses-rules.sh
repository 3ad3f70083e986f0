#!/bin/bash
# VXLAN devices on UDP 8472 that are created after the adoption must not carry VMs' frames past the rules.
# The hosts' errors must name them.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add first --vni 1
overlayctl network add late --vni 2 --default deny
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" first
    start_overlayd "$index"
done
for index in 1 2; do take_over "$index"; done
for index in 1 2; do
    add_vm "$((index + 2))" "$index" late --wait
    create_bridge "$index" 2
    # This port has no address that ties it to its VM.
    create_guest "$((index + 2))" "$index" 2 "02:aa:00:00:00:0$index"
done
ping_guest 1 2
if ping_guest 3 4; then
    echo "the kernel delivers frames of a network whose default is deny"
    exit 1
fi
overlayctl status | grep 'vxlan2 of bridge br2 is blocked: it has dstport 8472' || exit 1
