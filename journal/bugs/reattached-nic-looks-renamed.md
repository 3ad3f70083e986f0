# A host that misses a VM's removal takes the next VM with its address for a rename

Status: fixed. Severity 2. Found by a developer, as the rest of [reattached-nic-refused](reattached-nic-refused.md).

**How it shows:** a VM is removed and another gets its MAC address while `overlayd` is down. The new vhost-user guest is refused until the first one exits, and the host's error says so.

**Cause:** the tables identify a VM by its VNI and address, so both changes together look like a rename, which reserves the port for the running guest.

**Not tried:** an identifier for each VM in the store and the tables.

**Test:** `tests/regression/devices/reattached-nic-looks-renamed.py`.

**In 0.5.0:** a VM has an ID. See [vm-identity.md](../vm-identity.md).
