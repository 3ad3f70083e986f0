# Dead host blocks fleet hand back

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** One adopted host is dead, and the guests of its network send one broadcast a second. `rollback --hand-back --skip-absent --force` then fails on every live host of that network with "the change was cancelled ...; retry", so with a network that spans the fleet no host returns to the kernel. They stay unmanaged in the inventory while `overlayd` forwards, and a repeated command skips them. Evicting the dead host beforehand, which deletes its VMs, avoids it. `docs/adoption.md` states the failure for one host and names `--force`, which the fleet's command does not pass on.

**Likely cause:** Confirmed by the message and the control. The flush waits for all peers, and new broadcasts keep frames held for the dead one (`src/adopt/owner_change.cc:145`). `hand_back_hosts` sends no options (`src/ctl/fleet_commands.cc:91`), and selects hosts by an adoption record that the failed attempt has cleared (`src/controller/adoption/fleet_service.cc:236`).

**Test:** `tests/regression/limits/dead-host-blocks-fleet-hand-back.py`.
