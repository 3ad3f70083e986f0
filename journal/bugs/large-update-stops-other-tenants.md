# Large update stops other tenants

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** One `apply` adds 19,000 remote VMs with 256 `extra_macs` to a network. An adopted host of that network then forwards nothing for any tenant for about 5 s. With 990,000 VMs of 5 `extra_macs` (one run), it stopped for over 10 s, and another tenant lost 2,003 frames to `drop_hold_timeout`.

**Likely cause:** Read. Only new networks are staged in slices, and never a VM with `extra_macs` (`src/datapath/tables_staging.cc:24`, `:77`). The workers apply the rest in one call (`src/daemon/data_plane.cc:176`).

**Test:** `tests/regression/limits/large-update-stops-other-tenants.py`.
