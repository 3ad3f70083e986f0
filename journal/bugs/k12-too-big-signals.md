# A delivered frame gets a signal after its receiver's restart; a sender's crash loses a signal; a short dip gives no ICMP

Status: fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

| Case | State |
|---|---|
| The MTU falls only while the frames are on the path | Fixed: they are [sent again](k27-short-partition-loss.md). One that a later frame has overtaken still gets only a suspected event |
| The receiver crashes after the delivery, and the MTU falls | Fixed: the next process has the receipts |
| The sender crashes before it has measured the path | Fixed: the next process has their headers, measures the path and reads the receipts |

**Cause of the last two:** the only record of the frames' fate was in the memory of the process that crashed.

**Fix:** each worker writes its last 1,023 large frames' headers and 4,095 receipts to a `CrashLog`, a shared mapping in the runtime directory.

**Cost:** 280 KiB there per worker, and a copy of 152 bytes for each large frame. The effect on throughput was not measured.

**Not covered:** a reboot, a crash of release 0.3.0, older entries, and frames of up to 1,200 bytes. After the sender's crash, the receipt of an earlier frame
with the same size and first 128 bytes hides a loss. A crash within 6 s of a handover can repeat a signal.

**Rejected:** treating the delivered frames as only suspected would merely trade a needless signal for a missing one.

**Tests:** `Size.AFrameLostToABriefMtuDropIsSentAgain`, `CrashLogTest`, `tests/regression/record/k12-too-big-signals.py`.
