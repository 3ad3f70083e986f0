# Locked guest never reported

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A running Proxmox guest has a leftover `lock: migrate` when its host joins. It is never added, no host has an error, and another host's take-over cuts it off.

**Likely cause:** Read: src/adopt/proxmox_guests.cc:78 reports it as leaving, and src/controller/discovery/port_step.cc:39 drops such a port without a refusal.

**Test:** `tests/regression/cloud/locked-guest-never-reported.py`.
