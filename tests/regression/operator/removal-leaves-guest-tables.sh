#!/bin/sh
# The package's prerm must stop the device keeper and delete the tables overlayd-guests in a removal,
# and do neither in an upgrade. systemctl is a mock. With --control, the tables do not exist.
[ -n "$IS_ISOLATED" ] || IS_ISOLATED=1 exec unshare --mount --net "$0" "$@"
mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system /run/bin || exit 2
printf '#!/bin/sh\necho "$*" >> /run/calls\n' > /run/bin/systemctl
chmod +x /run/bin/systemctl
PATH=/run/bin:$PATH
nft add table bridge other || exit 2
if [ "$1" != --control ]; then
  for family in netdev bridge inet arp; do
    nft add table $family overlayd-guests || exit 2
  done
fi
tables=$(nft list tables)
if ! sh packaging/debian/prerm upgrade 1.0 || [ -e /run/calls ] ||
  [ "$(nft list tables)" != "$tables" ]; then
  echo "BUG: prerm failed in an upgrade, or changed units or tables"
  exit 1
fi
if ! sh packaging/debian/prerm remove || [ "$(nft list tables)" != "table bridge other" ] ||
  ! grep -q '^stop overlay-devices.socket overlay-devices.service' /run/calls; then
  echo "BUG: prerm failed in a removal, or left the keeper or a table:"
  nft list tables
  exit 1
fi
echo "OK: prerm stopped the keeper and deleted only the tables overlayd-guests"
