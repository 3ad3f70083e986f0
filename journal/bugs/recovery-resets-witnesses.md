# After a recovery without a backup, current witnesses confirm any outdated tables

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** h3 is powered off, and its VM gets a tag that a rule denies. etcd is lost, and recovered with an empty etcd
and `apply`. h3 boots, and reaches its witnesses but no controller.

**Observed:** h3 goes live on revision 1, and 50 of 50 denied frames are delivered.

**Cause:** a change to an empty inventory was taken for a snapshot, which brings its own required revisions.

**Fix:** the recovery sets every host's required revision to its own, with or without a backup.

**Wrong guesses and remaining gaps:** telling a snapshot by its `required_revisions`, as the report suggests,
made current disks look outdated after loading a snapshot without them. An existing test showed that.

**Cost:** a host that was off during the recovery needs a controller for its next boot.

**Test:** `tests/regression/control/recovery-resets-witnesses.py`.
