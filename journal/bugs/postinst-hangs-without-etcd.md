# The package's `postinst` hangs while etcd is down

Status: open. Severity 3. Found by an independent model tester of the operator's tools.

It was seen once, under systemd in a virtual machine, and has no script or control yet. `postinst` restarts the controller,
which reports that it is ready only once etcd answers.
