# A change to a shorter route makes the sender deliver frames twice

Status: fixed for changes of up to 110 ms. Severity 2, a regression by f73498d. Found by an independent model tester of that change.

**How it showed:** the route became 80 ms shorter while a burst was on the old one. In 40 changes, 46 of 240 frames arrived twice.

**Cause:** a marker on the new route overtook the frames. Its reply counted as proof of their loss, so they were sent again at once.

**Fix:** a marker proves a loss only if it follows the oldest missing frame by 110 ms, which is also a fence's minimum. An earlier one neither drains the path nor
settles its header records. The lanes pause, and a marker asks again every 20 ms. A frame over the measured MTU does not wait.

**Failed attempt:** pausing for every missing frame delayed small frames behind one that had exceeded the MTU (P7, in 4 of 5,000 simulation seeds).
The lanes now continue if the frame is over 576 bytes and neither the path nor the peer was silent. If a later frame then arrives, the lost one is not sent again.

**Rejected:** a fence before each repeat. The marker that lifts it would overtake the frames too.

**Cost:** if a path's last frames are really lost, their repeat and the frames behind them wait until the oldest is 110 ms old. So does a switch or move that drains that path.

**Not covered:** [long-route-change-repeats-frames](long-route-change-repeats-frames.md).

**Tests:** `ResendTest.FramesThatAMarkerOvertakesOnAShorterRouteArriveOnce`, `tests/regression/core/route-change-repeats-frames.py`.

**Since 0.5.0:** a marker causes no repeat at all, but [a fence that no marker lifts for 2 s](../resend-behind-fence.md).
