#!/bin/bash
# An idle adopted host logs "cannot answer an admin request: send on admin.sock: Broken pipe" about every 25 s.
# This script takes up to 120 s.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
for index in 1 2; do take_over "$index"; done
for _ in {1..120}; do
    grep 'Broken pipe' h1.log h2.log && exit 1
    sleep 1
done
exit 0
