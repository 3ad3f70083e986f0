# A downgrade of the package to 0.4.0 cuts off the guests of a host that joined with 0.5.0

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** The package of 0.4.0 is installed on an adopted host that has joined with 0.5.0.

**Observed:** `dpkg` and the handover succeed. `overlayd` then reports `open a BPF program (needs CAP_SYS_ADMIN): Operation not
permitted`, and the guests are cut off until 0.5.0 is installed again. libvirt's hook exits 2 for every domain.

**Cause:** 0.5.0 moved `CAP_BPF` and the system call `bpf` from `adoption.conf` to `overlayd.service`. The downgrade replaces the
unit and keeps the copy of the drop-in, so neither has them. The new process commits although it cannot open the classifier. The
copy of the hook passes `--operation`, which 0.4.0 rejects. The changelog's notes on a downgrade name neither file.

**Fix:** The drop-in grants `CAP_BPF` and `bpf` again. A copy of the hook runs the installed package's hook, so its options always fit. `postinst` replaces the copies of 0.5.0 unless they were edited.
A symbolic link would do the same for the hook, but libvirt's AppArmor profile permits executing hooks only below `/etc/libvirt/hooks`.

**Test:** `tests/regression/package/downgrade-cuts-off-joined-host.py`. It boots Debian 12 under QEMU, and its first run needs
`mmdebstrap` and Debian's mirror.
