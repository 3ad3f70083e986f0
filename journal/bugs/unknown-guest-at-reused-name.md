# A vhost-user guest that overlayd has never identified joins the network that reuses its VM's name

Status: fixed. Severity 1. Found by reading `PortSockets::admit_process` after [reused-name-joins-other-network](reused-name-joins-other-network.md).

**Trigger:** a VM's name passes to another network while its guest runs. The guest has connected only to 0.3.0 or not at all, or it is outside `overlayd`'s PID namespace before Linux 6.9.

**Cause:** only a record entry for the guest's process led to a refusal.

**Fix:** if a name loses its VM and no running process is known for it, the record keeps the network and the time. A start does so for the names in the saved tables.
Under another network, the name then refuses a guest whose memory file is older, at its first memory table.

**Not chosen:** the process's start time, which `ProtectProc=invisible` and a PID namespace both hide.

**Cost:** in that case a guest of the new network must be restarted if it started before its host learned of the change, or if it reuses an older memory file.
File times are on the wall clock, so a step back by more than the guest's age hides it. The record keeps 1,024 such names.

**Test:** `tests/regression/devices/unknown-guest-at-reused-name.py`.
