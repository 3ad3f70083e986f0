# The runtime record

## Problem

Four files with four formats held what must outlive a crash. Each change rewrote and renamed its
file, on a worker. That was tolerable for a fence every few minutes, but per-path fences, moves and
lease holders change thousands of times a second at 1,000 peers.

## Options

None but the chosen one was built.

| Option | Outcome |
|---|---|
| Fixed slots in a mapped file | No system call, but values of one size, SIGBUS on a full tmpfs, and a scan of every slot inside a handover's pause |
| A hash table in a mapped file | No scan, but it needs tombstones, resizing and two copies of each value to survive SIGKILL |
| An append-only log, with a map in memory | Chosen. One `pwrite` per change, a full directory is an error code, and an incomplete last change is ignored. In a handover the new process reads the log early and only its tail in the pause |

The control thread compacts the log from the file, not from the map, so workers wait only for the tail
and the rename. A first version counted that tail as live data, which put off the next compaction; a
test of concurrent writers caught it on a loaded machine.

## What absence means

"No entry" is safe only if every earlier process recorded everything. A flag "the record was loaded"
is wrong: a process that starts with nothing and crashes at once would hand its successor a valid,
empty record. The record therefore holds the time since which it is complete. A failed write sets a
byte in the header, which needs no free space, and the next process starts that time anew.

Release 0.2.0 ignores the record, so after a downgrade and an upgrade it would be stale. Every
0.2.0 process writes `open-formats`, and this release deletes it: if that file exists, the record is
discarded and the old files are read instead.
