#!/bin/bash
# The example of docs/inventory.md (default deny, allow tag 10 to tag 20) lets tag 10 reach nothing, because
# replies and ARP are dropped. trace says "forwarded". Expected: the ping passes, or trace names the denied reverse direction.
# shellcheck source=tests/regression/platforms/platform_fleet.sh
source "$(dirname "$0")/platform_fleet.sh"

host_indexes="1 2"
add_hosts
overlayctl network add tenant --vni 1 --default deny --rule allow:10:20
for index in 1 2; do
    create_bridge "$index" 1 dstport 4789
    create_guest "$index" "$index" 1
    add_vm "$index" "$index" tenant --tags "${index}0"
    start_overlayd "$index"
done
ping_guest 1 2
for index in 1 2; do take_over "$index"; done
overlayctl trace vm1 vm2 | tee trace.txt
ping_guest 1 2 && exit 0
grep -q -i -E 'deny|denied|drop' trace.txt && exit 0
echo "vm1 cannot ping vm2, and trace shows no reason"
exit 1
