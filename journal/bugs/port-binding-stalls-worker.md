# A worker waits for the binding of ports, which can wait for it

Status: fixed. Severity 1. Found at fb0903a8 by an independent model reviewer, from reading.

**Trigger:** a guest of an adopted host broadcasts from an address that `overlayd` has just given to the classifier, while a later netlink call of the same update waits.

**Observed:** with each netlink request delayed by 1 s, another tenant's frames on that worker waited 3.7 s. Without the broadcasts, and with the fix, they waited 0.01 s.

**Cause:** the classifier used a new slot or address before the workers' snapshot had it. A worker that read such a frame took a mutex, which the control thread held across the whole binding.
After a reload of the classifier, the control thread also waited for all workers under that mutex, which is a deadlock. That interleaving was read from the code and not reproduced; the wait that it needs was.

**Fix:** the binder announces each new identity and address to the workers before it writes the classifier's map, and the mutex is gone. Copying the snapshot for each announcement would make a take-over quadratic,
so a snapshot has two small maps for them, under a lock that no system call is made under.

**Test:** `tests/regression/limits/port-binding-stalls-worker.py`.
