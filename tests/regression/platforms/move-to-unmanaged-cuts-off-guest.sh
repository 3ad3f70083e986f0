#!/bin/bash
# docs/adoption.md says to run "vm move NAME HOST --wait" before a live migration. If HOST is unmanaged, that
# cuts off the guest, which still runs on its old host, for the whole memory copy. The command exits 0 without a warning.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2 3"
add_hosts
overlayctl network add tenant --vni 1
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
create_bridge 3 1 dstport 4789
for index in 1 2; do take_over "$index"; done
ping_guest 1 2
overlayctl vm move vm2 h3 --wait || exit 0
sleep 1
ping_guest 1 2 && exit 0
echo "vm2 is unreachable before its migration has begun"
exit 1
