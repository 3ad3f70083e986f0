# A delivered frame gets a signal after its receiver's restart; a sender's crash loses a signal; a short dip gives no ICMP

Status: open, one of three cases fixed. Severity 2. Found by an independent model tester of a whole cluster under load.

| Case | State |
|---|---|
| The MTU falls only while the frames are on the path | Fixed: they are [sent again](k27-short-partition-loss.md). One that a later frame has overtaken still gets only a suspected event |
| The receiver crashes after the delivery, and the MTU falls | Open. The delivered frames get an ICMP error with the true MTU |
| The sender crashes before it has measured the path | Open. The frames get no signal |

**Cause of the open cases:** the only record of the frames' fate is in the memory of the process that crashed.

**Not tried:** the receipts and the header records could live in a shared mapping in the runtime directory, which survives a crash but not a reboot.
Treating the first case's frames as only suspected would merely trade a needless signal for a missing one.

**Tests:** `Size.AFrameLostToABriefMtuDropIsSentAgain`. `tests/regression/record/k12-too-big-signals.py` remains an expected failure.
