# Default tags bypass mtu guard

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `network set --default-tags` lowers the running VMs' usable MTU from 1500 to 1486, without `--accept-mtu-reduction` or a warning.

**Likely cause:** The check uses the VMs' present tags, and port reports have none: src/controller/transport/mtu_check.cc:193, src/controller/discovery/port_driver.cc:177. Read.

**Test:** `tests/regression/operator/default-tags-bypass-mtu-guard.py`.
