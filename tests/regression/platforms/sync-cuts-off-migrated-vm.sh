#!/bin/bash
# No host is adopted. After one sync, a guest that its cloud moves between two hosts is unreachable until the
# inventory is edited, because sync pins its MAC address with static, sticky entries.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2 3"
add_hosts
overlayctl network add tenant --vni 1
for index in 1 2 3; do create_bridge "$index" 1 dstport 4789; done
for index in 1 2; do
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant
done
move_guest() { # OLD_HOST_INDEX NEW_HOST_INDEX
    ip -n "h$1" link delete tap2
    ip netns delete vm2
    create_guest 2 "$2" 1
}
ping_guest 2 1
move_guest 2 3
ping_guest 2 1
move_guest 3 2
ping_guest 2 1
for index in 1 2 3; do ip netns exec "h$index" overlay-adopt sync --host "h$index" --interval 1 & done
sleep 2
ping_guest 2 1
move_guest 2 3
sleep 3
ping_guest 2 1 && exit 0
bridge -n h3 fdb show | grep fa:16:3e:00:00:02 || true
echo "vm2 is unreachable on h3; the same move worked before sync"
exit 1
