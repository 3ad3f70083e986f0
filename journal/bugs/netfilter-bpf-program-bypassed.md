# Netfilter bpf program bypassed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A BPF program on netfilter's forward hook (Linux 6.4 and later) drops guests' packets through `br_netfilter`. 100 of 100 pass.

**Likely cause:** `src/bridge/fast_path/filter_monitor.cc:107` merges only nftables and the legacy tables, and nothing lists the hooks (`NFNL_SUBSYS_HOOK`). Read.

**Test:** `tests/regression/public_reports/netfilter-bpf-program-bypassed.py`.
