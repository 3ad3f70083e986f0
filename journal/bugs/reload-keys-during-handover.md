# A handover discards a `reload-keys` that succeeded while the handover waited

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a handover waits, here about 5 s for Geneve to close (it may retry for 12 s). Step 1 of the control key rotation reaches
the host meanwhile, and `overlayd reload-keys` exits 0. Step 2 then begins on another host.

**Observed:** the new process has only the old key. It rejects the peer's lease requests (`drop_control_invalid` 321), and the pair carries
nothing until the host's next reload: with 15 s between the two hosts' reloads, 1,084 of 2,717 frames were lost and the others up to 6.1 s late.
Nothing shows which keys a process has. 3 of 3 runs. **Control** (step 1 after the handover): 0 of 2,725 lost.

**Cause:** the new process reads the key file once, in its constructor (src/daemon/daemon.cc:54), before `take_over_host` retries. The old
process serves `admin.sock` and SIGHUP until the commit, and its keys are not passed on.

**Fix:** The new process reads the key file again right after its commit. That also covers an old process of 0.3.0, and a `SIGHUP` that the
old process had not handled yet.

**Not chosen, or wrong at first:** Passing the keys in the frozen state. An old process of 0.3.0 would not send them, and the file may be newer than they are.

**Cost:** None. The file is read while the workers already forward.

**Tests:** `tests/regression/operator/reload-keys-during-handover.py`.
