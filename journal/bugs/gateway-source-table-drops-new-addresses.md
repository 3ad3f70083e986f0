# A gateway's 4,097th address within 5 minutes loses up to a second of frames of all new addresses

Status: fixed. Severity 2. A regression of 46fd3be, found by an independent model tester of that change.

**Observed:** 309 of 4,600 frames from as many addresses, sent at 400 a second, were dropped as `drop_unknown_source`.

**Cause:** the pass that frees a full table shared its rate limit of one a second with the routine pass, and with all other networks.

**Fix:** each network's full table has its own limit, of one pass in 10 ms.

**Cost:** a table that stays full is scanned 100 times a second.

**Tests:** `tests/regression/devices/gateway-source-table-drops-new-addresses.py`, and `GatewayWithoutAliases.IdleAddressesMakeRoomForNewOnes` in `tests/datapath/aliases_test.cc`.
