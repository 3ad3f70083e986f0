#!/bin/bash
# Two guests run on a bridge whose VXLAN device has UDP port 8472, before their VMs are added to a
# network that denies everything. Their host's overlayd is paused, so it does not have those tables.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
add_hosts
overlayctl network add first --vni 1
overlayctl network add late --vni 2 --default deny
create_bridge 1 1 dstport 4789
create_guest 1 1 1
add_vm 1 1 first
start_overlayd 1
daemon_pid=$!
take_over 1
create_bridge 1 2
for index in 3 4; do create_guest "$index" 1 2; done
sleep 1
kill -STOP "$daemon_pid"
for index in 3 4; do add_vm "$index" 1 late; done
if ping_guest 3 4; then
    echo "the kernel delivers frames of a network whose default is deny"
    exit 1
fi
