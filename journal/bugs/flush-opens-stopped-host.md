# `nft flush ruleset` while overlayd is down opens guests' bridges to the host

Status: fixed. Severity 1. Found in the fix of [bridged-guest-reaches-stopped-host](bridged-guest-reaches-stopped-host.md).

**Trigger:** a guest is on a bridge above its TAP device, `overlayd` is stopped, and the firewall is reloaded. A service of the host then gets the guest's datagrams.

**Cause:** a flush leaves only the tables that a running process owns, and `overlayd-guests` has no owner.

**Fix:** the device keeper runs while a bridge is closed. It owns a copy of those tables, and keeps both current. So a bridge also opens if the host gets an address there while `overlayd` is down.

**Cost:** one more process on such a host, and one more chain for each closed bridge. After a downgrade, the keeper must be stopped before the tables are deleted.

**Test:** `tests/regression/devices/flush-opens-stopped-host.py`.
