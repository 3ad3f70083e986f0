#!/bin/sh
# IN9: the package's postinst must return and hand overlayd over while etcd is down. systemctl is a
# mock that, like the real one, waits for a restarted controller unless it gets --no-block.
# With --control, the controller is ready at once.
[ -n "$IS_ISOLATED" ] || IS_ISOLATED=1 exec unshare --mount "$0" "$@"
mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system /run/bin || exit 2
START_SECONDS=60
[ "$1" = --control ] && START_SECONDS=0
export START_SECONDS
ln -s /bin/true /run/bin/systemd-sysusers
cat > /run/bin/systemctl <<'SCRIPT'
#!/bin/sh
echo "$*" >> /run/calls
case "$*" in
  *--no-block*) ;;
  *restart\ overlay-controller.service) exec sleep "$START_SECONDS" ;;
  is-active*) echo active ;;
esac
SCRIPT
chmod +x /run/bin/systemctl
PATH=/run/bin:$PATH timeout 20 sh packaging/debian/postinst configure
status=$?
if [ $status -ne 0 ] || ! grep -q 'restart overlay-controller' /run/calls ||
  ! grep -q '^reload overlayd' /run/calls; then
  echo "BUG: postinst exited $status after these systemctl calls:"
  cat /run/calls
  exit 1
fi
echo "OK: postinst restarted the controller and reloaded overlayd"
