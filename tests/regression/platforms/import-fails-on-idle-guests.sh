#!/bin/bash
# import lists the guests that have not sent a frame.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1"
create_host 1
create_bridge 1 1 dstport 4789
for index in 1 2; do create_guest "$index" 1 1; done
ip netns exec h1 overlay-adopt import --host h1 --address 192.0.2.1 >fleet.toml || exit 1
grep -q fa:16:3e:00:00:02 fleet.toml || exit 1
