# A renamed or re-added VM restarts at epoch 0, and a lagging host then never grants its routes

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `server` has moved once, at any time. Its host is cut off from the controller, and keeps forwarding. `apply`
renames `server`; or it is removed and added with the same values (`--remove-and-add`). Traffic is unaffected. Then `client`
is migrated between two other hosts, without `--force`.

**Observed:** Every frame between the two VMs is lost from the move on: 3,457 of 3,493 each way (3 of 3 runs; 1 of 1 with
`--remove-and-add`), as `drop_hold_timeout`. It ends only when the host reaches a controller. Meanwhile `wait --moves` succeeds,
and `trace` says `forwarded`.

**Cause:** `resolve_vm` (src/inventory/edit.cc:215-230) looks for the earlier VM by name, so the same (VNI, MAC) gets epoch 0,
while the lagging host keeps its higher epoch. Requests and grants need equal epochs (`is_same_location`,
src/datapath/moving_port.cc:54 and 115). Neither side can adopt the other's: `Placement::is_plausible`
(src/protocol/placement.cc:37) rejects both.

**Test:** `tests/regression/tenants/epoch-reset-blocks-routes.py`, an expected failure.
