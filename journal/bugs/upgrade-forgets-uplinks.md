# Upgrade step 6 forgets the `--uplink` of an adoption under 0.2.0, and inbound traffic stops

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**How it showed:** the repeated `take-over` without `--uplink` exited 0, and all inbound frames were lost.

**Cause:** earlier uplinks came only from the adoption record, which release 0.2.0 did not write.

**Fix:** they also come from that release's classifier. Every `take-over` refuses an uplink that receives no Ethernet frames, and
a host on which a peer's ICMP echo arrives through another device.

**Cost:** 200 ms more for `take-over` if a peer answers no echo. No frame waits for that.

**Tests:** `tests/regression/operator/upgrade-forgets-uplinks.py`, `TakeOverNamesAnUplinkThatCannotReceiveEthernetFrames`,
`test_take_over_refuses_an_uplink_on_which_no_peer_arrives`.
