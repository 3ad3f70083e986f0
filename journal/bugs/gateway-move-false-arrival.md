# A gateway's `tap` move finishes before the guest has migrated, and deletes its device

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `vm move router h2 --wait` for an `is_gateway` VM with a `tap` port. The operator then puts a bridge above
the new TAP device, as docs/datapath.md says. The guest still runs on h1.

**Observed:** About 100 ms later the controller has "recorded the arrival" and "finished the move". `wait --moves` exits 0,
h1 deletes the running guest's TAP device, and every later frame from and to the gateway is lost: 1,633 of 1,666 each way
(3 of 3 runs). The guest's device is gone, so moving the VM back cannot reconnect it.

**Cause:** The host's kernel sends multicast (IGMP, MLD, neighbor discovery) from the new bridge's own MAC when it comes up.
A gateway may send from any unlisted address, so `check_source` accepts those frames, and `Pipeline::forward_frames`
(src/datapath/pipeline.cc:207) takes any valid frame as the guest's first (`MovingPort::on_guest_seen`,
src/datapath/migration/moving_port.cc:34).

**Fix:** Multicast from an unlisted address is no arrival, unless it is ARP, RARP or a neighbor solicitation for another node. It waits on the
armed port's routes, so a guest's frame of that kind is delayed and not lost. The same test applies to adopted ports and unordered moves.

**Rejected design:** Counting only listed addresses would leave a gateway armed for good if it only bridges and never sends from its own `mac`.

**Cost:** A migrated `tap` gateway that sends nothing but other multicast from unlisted addresses stays armed until it does.

**Tests:** `tests/regression/tenants/gateway-move-false-arrival.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.OnlyAGuestsFramesEndTheWaitOfAnArmedGateway`.
