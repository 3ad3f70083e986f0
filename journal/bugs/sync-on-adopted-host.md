# A `sync --interval` that still runs after `take-over` cuts off every migrating VM

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** a `sync --interval` left running after `take-over` made a migrating VM get 0 of 100 frames, before and after
its arrival.

**Cause:** `sync` did not look at who has the traffic, and replaced `overlayd`'s entries.

**Fix:** `sync` changes nothing while either release's classifier gives the traffic to `overlayd`, and resumes after a hand-back.
All three commands lock the network namespace's inode, so `sync` needs no runtime directory to exclude an owner change.

**Cost:** a `sync` of an earlier release that is still running must be restarted.

**Tests:** `tests/regression/adoption/sync-on-adopted-host.py`.
