# After a failover, an adopted host goes on giving a shared address's frames to the old master, if rules deny the new master's broadcasts

Status: fixed. Found by an independent model tester of adoption.

Severity 2 (it lasts for the bridge's 300 s ageing time). Promises: IS7, FR1.

**Trigger:** no fault. `default = "deny"`, and clients may send to the servers (one-way traffic such as syslog). The old master and a client share an adopted host.
The new master, on another host, announces the shared address three times.

**Expected:** "Each host sends its frames to the VM that it last saw sending from it". The client on a third adopted host does so.

**Observed (3 of 3):** the client beside the old master delivers 0 of 20 frames to the new master, and 20 to the old one. No counter or error shows it.
In a random run, the old master's own frames for the address reached no VM.

**Control:** the rules also let the servers reach each other: 20 of 20.

**Cause:** overlayd records the new owner (`Tables::claim_address` in `Pipeline::receive_frame`), but the bridge learns only from frames that the rules let through to some
local guest. Its entry stays on the old master's port, so local frames never reach overlayd. Nothing removes a learned entry when the owner changes.

**Elsewhere:** the same if the announcement is unicast to a vhost-user or `tap` VM of that host.

**Fix:** When a shared address gets an owner that is not on the bridge, overlayd writes a frame from that address to a relay. The bridge learns from it, and no guest gets it.

**What remains:** overlayd sees no change of owner if the old master has only ever sent unicast to guests of its own bridge.

**Test:** `tests/regression/adoption/denied-failover-not-learned.py`.
