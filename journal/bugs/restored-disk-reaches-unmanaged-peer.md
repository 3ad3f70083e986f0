# A host on a restored disk reaches unmanaged, 0.3.0 or equally outdated peers from its old tables

Status: partly fixed. Severity 1. The rest of [K9](k9-restored-disk-reused-vni.md), found by a model tester who read its fix.

**Observed:** after outdated witnesses had confirmed its tables, a host sent an unmanaged peer frames of a removed network whose VNI had been reused. The last
left 525 to 546 ms after a current witness was in reach.

**Cause:** such a peer cannot judge the host's tables, and after an objection the host went on forwarding for 500 ms. A peer that was outdated too was asked only once.

**Fix:** an objection suspends forwarding at once, if the objecting peer has a conflict or the tables have a peer that cannot judge them. Frames wait in the
devices until the controller's tables arrive. A peer with provisional tables is asked again every 100 ms while the two exchange messages.

**Cost:** on a host with such a peer, a harmless edit before it has rejoined holds all its frames until then.

**Why the rest cannot be fixed:** until a current witness answers, the host's disk and all that it hears are the same as after a power loss of it and its witnesses on current
disks. A kernel knows no network names. So a host that sent nothing here would also send nothing there, until a controller returns, which breaks P6. It asks every 100 ms, and
a shorter interval would shrink only the last part of that time.

**Tests:** `restored-disk-forwards-after-objection.py` in `tests/regression/record`, and `tests/datapath/witness_watch_test.cc`.
`restored-disk-reaches-unmanaged-peer.py` is the expected failure of the rest.
