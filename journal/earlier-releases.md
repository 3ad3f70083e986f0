# Ending the support for releases 0.2.0 and 0.3.0

## Problem

Six expected failures and two further known issues existed only beside a host, controller or client of those releases. Every fix had to
work with three protocols, and some fixes were rejected for that reason alone, such as the refusal of a VNI's reuse.

## Options

| Option | Result |
|---|---|
| Keep the code, and stop testing it | The bugs stay, and nobody notices new ones |
| Delete the code, and let an old host try | An old host would get leases and then lose frames to aliases or fences that it does not know |
| Delete the code, and refuse them at every entry | Chosen |

A control message needs the capability that 0.4.0 introduced last, so an old peer gets no lease and no answer. The controller, the
handover and `overlayctl` refuse them by name, because only those know a version.

These left with the support, and are **not fixed**: `outage-beside-0-3-0-loses-frames`, `relay-ends-at-0-3-0-handover`,
`forced-move-with-0-3-0-loses-frames`, `rebuild-cuts-off-move-of-0-3-0`, `old-restore-blocks-upgrade`, `restart-as-0-2-0-gets-aliases`,
`worker-change-loses-frames` (its handover to 0.3.0) and `previous-overlayctl-erases-settings`. Their files in `bugs/` remain as history.

## What 0.4.0 still needs

- It repeats each witness request as a marker with `is_granted`, and would read an ordinary reply's digest as a table revision. Such
  markers get no reply.
- It skips the 16 bytes of the first signature without checking them. They are now zeros, which saves one of two BLAKE2b hashes for
  each lease message. That gain was not measured.
- It writes a time with the suffix ` aliases` into the runtime record, which the start gate must not take for a fence.

## Stored data

The upgrade tests of the two releases were the only proof that their data opens, and took a build of each. Three archives of about
15 KB replace them: etcd's data directory, two hosts' state files and an export, as each release wrote them
(`tests/regression/control/stored_data.py`). The runtime directory is not in them, because it is valid only in the boot that wrote it.
`scenarios/mixed-releases.toml` restarts this release on that of 0.4.0.
