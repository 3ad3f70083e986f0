#!/bin/bash
# take-over accepts CloudStack's "ttl 10".
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789 ttl 10
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
ping_guest 1 2
take_over 1 || exit 1
