#!/bin/bash
# In a network with rules, a veth port with the VM's interface name stays blocked until its guest sends, which a DHCP
# server without IPv6 never does. status says that the port "matches no adopted VM", although the inventory names it.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1 --rule deny:98:99
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
for index in 1 2; do take_over "$index"; done
add_vm 3 2 tenant --interface tap3 --wait
create_guest 3 2 1 02:aa:00:00:00:03
sleep 3
ping_guest 1 2
ping_guest 1 3 && exit 0
overlayctl status | grep 'matches no adopted VM' || exit 0
exit 1
