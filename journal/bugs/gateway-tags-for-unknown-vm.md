# A VM that the receiver does not list gets the gateway's tags

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** A network has `default = "deny"`, and allows the gateway's tag to reach `database`. A VM `worker` with another tag
runs on the gateway's host and sends to `database`. It is removed and added with `vm remove --wait` and `vm add --wait`.
No revision of the inventory allows its frames.

**Observed:** It received 1,467, 166 and 99 denied frames in 30 cycles (3 of 3 runs, no fault; the script now does 60).
With `--lagging-receiver`, the receiver's host is cut off from the controller while `worker` is added once:
39,994 of 39,994 denied frames arrive (2 of 2).

**Cause:** The two hosts apply a revision at different times. In between, the receiver does not list the source MAC, so
`Pipeline::receive_frame` (src/datapath/pipeline.cc:542) calls `find_sender`, and `ExtraAddresses::get_candidates`
(src/datapath/membership/extra_addresses.cc:54) attributes every unlisted address from the gateway's host to the gateway.
`Pipeline::deliver` (pipeline.cc:360) then judges a frame without a tag option by the gateway's tags. That is
every VXLAN frame, and every Geneve frame of a VM without tags. The runs above were at `legacy`. At `switched` with a lagging
receiver, 40,003 of 40,003 frames of an untagged VM arrived, and 0 of a tagged one (1 run each).

**Fix:** The sender names the VM with an alias in one of the frame's MAC addresses (docs/protocol.md, "Aliases"), and says in its lease
requests that it does. The receiver then drops a frame from an unlisted address that has none. It keeps that fact in the runtime record
and the handover state, so a restart opens no window.

**Rejected designs:**
- A reserved header bit breaks RFC 7348, and a kernel drops such packets. A trailer or an option makes full-size frames too big.
- A table revision in lease requests would drop the gateway's own frames whenever a host lags, and races with the frames.
- Applying the rules at the sender stops the leak, but leaves ownership and grants to the guess.
- The sender's capability alone does not tell the receiver that a frame must have an alias: just after the receiver's upgrade or
  adoption, the sender does not know yet. Hence the field in the request, and 5.1 s of tolerance after one without it.

**Cost:** A receiver copies each frame from a further address or for a shared one, and both hosts do a few more lookups for it. Not measured.
A handover back to release 0.3.0 first waits 5.1 s for aliases to leave the underlay. Without that wait, it lost 9 to 23 such frames of each
affected stream at 500 frames/s.

**What remains:** Unmanaged hosts and those of release 0.3.0 neither send nor read aliases, so their frames are judged as before. A gateway's
frame for a group that its IP destination does not imply has no room for an alias, and names only "the gateway". If that role passes between two VMs of
one host, a lagging receiver judges such a frame by the earlier one.

**Tests:** `tests/regression/tenants/gateway-tags-for-unknown-vm.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.AVmThatTheReceiverDoesNotListIsNotTakenForTheGateway` and the tests after it.
