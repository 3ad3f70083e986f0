# Appending to the state file

## Problem

With the tables of a 5,000-host network, each change rewrote 790 KB twice, as the state file and as its copy.

## Options

| Option | Verdict |
|---|---|
| A second file with the deltas | Release 0.4.0, and a backup of one file, would take the snapshot alone for the current state |
| Records with their own checksums, up to the first bad one | Cannot tell a damaged confirmed record from an unfinished one, which the old format could |
| One checksum and the payload's size in the header, written after the appended bytes are durable | Chosen. It takes two syncs, as the rename did, and relies on a sector being written whole |

The writer keeps the payload, and appends only if the file holds its start. A file that was removed, damaged, restored or hard-linked is therefore
replaced, without any state about it. A snapshot under 4 KiB is always rewritten.

The price is that release 0.4.0 ignores the file after a downgrade, and then needs a controller to start.

## Results

One real `overlayd`, one remote VM added, the mean of 10 or 30 changes.

| | 95fade1d | Now |
|---|---|---|
| Bytes passed to `write`, both files | 1,583,561 | 364 |
| Bytes that reach an ext4 device, with its journal | 798,993 | 20,889 |
| CPU, ms | 12 to 15 | 6.5 to 7.4 |

Once the deltas are as large as the snapshot, which here takes about 5,000 changes, one save rewrites the file.

Each append changed the file's size, so its sync also committed ext4's journal. A file of 64 KiB or more now grows by 64 KiB of zeros at a time.
For 400 appends of 180 bytes to a payload of 790 KB, on ext4 with 4 KiB blocks, the device got 8,837 bytes for each instead of 21,032. A smaller file still takes the 21 KB.
