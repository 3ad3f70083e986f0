# Full-size multicast frames are refused during and after any VM's move

Status: open. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** `underlay_mtu = 1550`, the usual value for 1,500-byte guests in VXLAN. A VM sends 1,514-byte frames to a group
MAC that the IP destination does not imply (an NLB or CLUSTERIP address; padded IS-IS hellos are of this kind too). A third
VM moves to the receiver's host. Another host of the network is down or cut off from the controller, so the move finishes
but does not settle.

**Observed:** From the move on, none arrives: 2,025 of 2,063 lost between two VMs that did not move, each counted as `too_big`
(3 of 3 runs, and 1 of 1 with a dead bystander, where `status` said `moving: 0`). Frames of 1,508 bytes all arrive. With
every host connected, the window should be the 100 ms or so from arrival to settlement.

**Cause:** `make_directed_copy` (src/wire/directed_copy.h:44) appends 6 bytes, and `Peer::release_first_frame`
(src/datapath/peer_frames.cc:133) checks the longer copy against the path. `update_members` (src/datapath/tables.cc:341)
uses directed copies for every VM on the hosts of an unsettled VM.

**Test:** `tests/regression/tenants/multicast-too-big-after-move.py`, an expected failure.
