# A VM that the receiver does not list gets the gateway's tags

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** A network has `default = "deny"`, and allows the gateway's tag to reach `database`. A VM `worker` with another tag
runs on the gateway's host and sends to `database`. It is removed and added with `vm remove --wait` and `vm add --wait`.
No revision of the inventory allows its frames.

**Observed:** It received 1,467, 166 and 99 denied frames in 30 cycles (3 of 3 runs, no fault; the script now does 60).
With `--lagging-receiver`, the receiver's host is cut off from the controller while `worker` is added once:
39,994 of 39,994 denied frames arrive (2 of 2).

**Cause:** The two hosts apply a revision at different times. In between, the receiver does not list the source MAC, so
`Pipeline::receive_frame` (src/datapath/pipeline.cc:542) calls `find_sender`, and `ExtraAddresses::get_candidates`
(src/datapath/extra_addresses.cc:54) attributes every unlisted address from the gateway's host to the gateway.
`Pipeline::deliver` (pipeline.cc:360) then judges a frame without a tag option by the gateway's tags. That is
every VXLAN frame, and every Geneve frame of a VM without tags. The runs above were at `legacy`. At `switched` with a lagging
receiver, 40,003 of 40,003 frames of an untagged VM arrived, and 0 of a tagged one (1 run each).

**Test:** `tests/regression/tenants/gateway-tags-for-unknown-vm.py`, an expected failure.
