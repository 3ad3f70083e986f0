# Steady loss on a fast flow built a backlog of seconds

Status: fixed. Severity 2. A regression of [brief-outage-exceeds-window](brief-outage-exceeds-window.md), never released. Found by a run of all scenarios.

**Observed:** `lossy-switch-overflows-hold.toml` (64,000 frames/s, a round trip of 24 ms, 8% loss) failed 3 of 3 runs, with 175,000 to 406,000 late frames. One took 3.7 s.

**Cause:** Both new pauses took steady loss for an outage. Each lost reply paused a path whose window is nearly full at that round trip, and so did each request for 128 scattered frames.

**Wrong guess:** that the pause for a long gap was the only cause. With it narrowed, 2 of 3 runs still had 90,000 to 168,000 late frames.

**Fix:** The full window pauses a path only at a round trip under 20 ms, and a long gap only if its frames are consecutive. Of 4 concurrent runs, 3 passed and one was void.

**Cost:** [distant-outage-exceeds-window](distant-outage-exceeds-window.md) begins at that round trip. The scenario has little margin: beside other labs, 8c3d9b2 also had late frames in 2 of 6 runs.

**Test:** That scenario, which is Extended.
