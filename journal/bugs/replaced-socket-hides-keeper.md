# Without a listening `overlay-devices.socket`, a stop cuts off moved TAP devices

Status: fixed. Severity 3. From the leads of an independent model tester of the operator's tools.

Without that socket, `overlayd` starts the keeper in its own control group, where `systemctl stop` ends it.

| Trigger | Fix |
|---|---|
| An upgrade by `cmake --install` has no `postinst`, which started the socket | The unit's reload starts it |
| `systemctl restart overlay-devices.socket` failed while the keeper ran, and left the socket inactive | The service requires the socket, so both restart |
| A failing port starts the keeper every 2 s or so. A mock activator counted 6 starts in 10 s, and systemd's limit is 5 | The service has no start limit |
| The socket starts later, and replaces the file of a keeper that has the devices. 0 of 10 pings were answered after the next stop and start | That keeper exits, and `overlayd` [stores them again](ended-keeper-not-replaced.md) |

**Cost:** A restart of the socket while `overlayd` is down loses the devices, as one of the service does.

**Tests:** `tests/regression/devices/replaced-socket-hides-keeper.py` for the last row, and `packaging/verify-package-guest` for the first two.
Real systemd has not been brought to the start limit.
