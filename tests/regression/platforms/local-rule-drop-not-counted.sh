#!/bin/bash
# A rule's drop between two guests of one adopted host is missing from both guests' received_drops and sent_drops.
# The same drop between two hosts is counted.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
add_hosts
overlayctl network add tenant --vni 1 --default deny
create_bridge 1 1 dstport 4789
for index in 1 2; do
    create_guest "$index" 1 1
    add_vm "$index" 1 tenant
done
ip -n vm1 neighbor add 10.0.0.2 lladdr fa:16:3e:00:00:02 dev eth0
ping_guest 1 2
start_overlayd 1
take_over 1
ping_guest 1 2 && exit 2
sleep 2
overlayd --config h1.toml status >status.txt
grep drop_policy status.txt
grep vm= status.txt
grep -q -E '(sent|received)_drops=[1-9]' status.txt || exit 1
