#!/bin/sh
# The package's prerm must refuse to stop the overlayd of an adopted host, and must proceed once
# that is stopped or the host is handed back. systemctl and overlay-adopt are mocks.
# With --control, the host is never adopted.
[ -n "$IS_ISOLATED" ] || IS_ISOLATED=1 exec unshare --mount --net "$0" "$@"
mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system /run/bin || exit 2
cat > /run/bin/systemctl <<'SCRIPT'
#!/bin/sh
case "$*" in
  *is-active*) echo "$UNIT_STATE"; [ "$UNIT_STATE" = active ] ;;
  *) echo "$*" >> /run/calls ;;
esac
SCRIPT
cat > /run/bin/overlay-adopt <<'SCRIPT'
#!/bin/sh
printf 'owner: %s\ndevices: eth0\n' "$OWNER"
SCRIPT
chmod +x /run/bin/*
PATH=/run/bin:$PATH
run_prerm() { UNIT_STATE=$1 OWNER=$2 sh packaging/debian/prerm remove; }

for state in active activating failed; do
  if [ "$1" != --control ] && { run_prerm $state overlayd || [ -e /run/calls ]; }; then
    echo "BUG: prerm accepted the removal from an adopted host whose overlayd is $state"
    exit 1
  fi
done
nft add table bridge overlayd || exit 2
if ! run_prerm inactive overlayd || ! run_prerm active kernel; then
  echo "BUG: prerm refused a removal that cuts off no guest"
  exit 1
fi
if [ -n "$(nft list tables)" ]; then
  echo "BUG: prerm left the boot filter on a host whose kernel has the traffic"
  exit 1
fi
echo "OK: prerm refused only the removal that would cut off guests"
