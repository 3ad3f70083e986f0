# Wildcard ingress chain bypassed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** An nftables ingress chain has `devices = { vnet* }` (Linux 6.17 and later). 100 of 100 datagrams pass it. The script sends the netlink attribute itself, because the installed `nft` lacks the syntax.

**Likely cause:** `src/io/firewall/nftables_reader.cc:262` takes `NFTA_DEVICE_PREFIX` for a name, and `src/bridge/fast_path/path_selection.cc:58` compares whole names. Read.

**Test:** `tests/regression/public_reports/wildcard-ingress-chain-bypassed.py`.
