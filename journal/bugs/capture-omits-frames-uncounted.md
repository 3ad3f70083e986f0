# `overlayd capture` omitted frames and reported "0 missed" if its reader was slow at the end

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** 101 of 10,000 frames captured, 0 missed, and exit status 0.

**Cause:** the client tested its deadline after a blocking write, and left without reading the daemon's buffer and count.

**Fix:** one more read follows the deadline, and also a first `SIGINT`. If the daemon goes away, the client prints its summary and an error that
says that the latest frames are missing.

**Cost:** with a blocked reader, the capture includes frames from after `--seconds`.

**Test:** `tests/regression/devices/capture-omits-frames-uncounted.py`.
