# Restarted vm gets other tenants connections

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A reported VM with a UUID stops on an adopted host. Over 10 s later another tenant's VM starts there. The first VM then starts on another host, and receives the other tenant's connection table. Where the two use the same subnet, 20 of 20 denied datagrams reach it. No fault is needed.

**Likely cause:** The registry's weak pointer (`src/datapath/policy/connection_tables.cc:10`) never expires, because a block's pointer shares the ownership of its whole chunk (`src/bridge/fast_path/policy_blocks.cc:31`). `write_connections` (`src/datapath/migration/moved_connections.cc:21`) exports the reused block without a check of `owner_vni` and `owner_mac`.

**Test:** `tests/regression/rules/restarted-vm-gets-other-tenants-connections.py`.
