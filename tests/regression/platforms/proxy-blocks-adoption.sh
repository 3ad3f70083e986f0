#!/bin/bash
# The guests of an adopted host resolve those of an unmanaged one whose VXLAN device has "proxy".
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789 proxy
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
    start_overlayd "$index"
done
ip -n h1 neighbor add 10.0.0.2 lladdr fa:16:3e:00:00:02 dev vxlan1 nud permanent
ip -n h2 neighbor add 10.0.0.1 lladdr fa:16:3e:00:00:01 dev vxlan1 nud permanent
ping_guest 1 2
exit_status=0
take_over 1 || { exit_status=1; take_over 1 --force || exit 1; }
ip -n vm1 neighbor flush all
ping_guest 1 2 || { echo "vm1 cannot resolve vm2 after take-over"; exit 1; }
exit "$exit_status"
