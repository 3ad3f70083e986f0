# Right after a restore, `export` prints the backup and a new `sync` writes it

Status: fixed, unless no host with a lost change can rejoin. Severity 2. Found while fixing other restore bugs.

**Observed:** with controllers that restarted with etcd, `export` exited 0 and lacked a VM, 0.5 s before that VM's host rejoined.

**Cause:** only a Hello reveals such a restore, and the request did not wait for the hosts' backoff.

**Fix:** for 3 s after a replica has loaded the store, the request waits, and fails as soon as a host reveals a restore.

**Cost:** `export` and `sync` take up to 3 s longer after a controller's start, unless it started on an empty store that has been filled since.

**Why the rest cannot be fixed in the controller:** if no host with a lost change is heard, a restored store and an intact one with the same content give the
replica the same input. It would have to refuse `export` and `sync` after every start while any host is absent. That includes a change that concerns only
unmanaged hosts. A `sync` could save its last version to reveal that one across its own restarts, which is not attempted.

**Tests:** `tests/regression/control/export-before-rejoin-prints-backup.py`, and `test_new_replica_gives_the_hosts_time_to_reveal_a_restore` in
`tests/control/test_recovery.py`. `export-without-hosts-prints-backup.py` is the expected failure of the rest.
