#!/bin/bash
# import finds the address of a VXLAN device that has "dev" and no "local".
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
create_host 1
create_bridge 1 1 dstport 4789
create_guest 1 1 1
ip netns exec h1 overlay-adopt import --host h1 --mac tap1=fa:16:3e:00:00:01 || exit 1
