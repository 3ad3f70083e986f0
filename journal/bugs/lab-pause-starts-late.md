# The lab's pause starts late, and the checker reports a delay

Status: fixed. Severity 3. Found by `lab_commands_test`, once, beside other tests that create and delete devices.

**Symptom:** a host that the lab had paused at 0.5 s forwarded until 1.86 s. The checker then counted the rest of the pause as delay.

**Cause:** Linux gives a process's `SIGSTOP` to its main thread, and stops the other threads only once that one handles it.
The main thread was presumably waiting for the RTNL lock, which all network namespaces share.

**Fix:** the lab also sends the signal to each thread. No checker changed.

**Cost:** none. No test provokes the wait; a program whose main thread was in `vfork` showed the same behavior and the fix.
