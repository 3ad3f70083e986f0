# A migrating guest loses the frames that it sends before overlayd has identified its new port

Status: fixed. Severity 3. Found by an independent model tester of adoption.

**How it showed:** The new host's overlayd was stopped for 1 s, during which the TAP device appeared and the guest resumed. 51 of 200 frames were lost. Load alone did the same.

**Cause:** The classifier dropped the frames of a port that was not attached or not identified.

**Fix:** It diverts them to overlayd's TAP device `ovnew0`, tagged with the port's ifindex. Once the port is identified and its queue is long, they return to its ingress, where they
pass every check. Later frames wait behind them. This covers a newly started guest too. A port that is still unidentified a second after its first frame is blocked as before.

**Cost:** One more device, and one array lookup for each frame from a guest; not measured. The bridge's filters and the port's policer see a frame from before the attachment twice.
The held frames are lost if overlayd exits.

**A later failure of its test:** One run on an overloaded machine reported 200 of 200 lost. The test waits 3.5 s after the new host resumes, but the guest's frames wait up to 4.5 s for the
old host. In 50 runs under load with a longer wait, no frame was lost, and the latest came 2.1 s after the last was sent. With the old host's overlayd stopped, all 200 came after 3.0 s. So that run probably saw a delay.

**Test:** `tests/regression/adoption/unidentified-arrival-port-drops-frames.py`.
