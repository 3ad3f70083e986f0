# K8: a moved VM exchanges no frame with an unmanaged host, in either direction, until that host's next `sync`

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**Trigger:** A VM migrates between adopted hosts. The unmanaged h3, whose VXLAN device has the default `learning`, runs `sync` 3 s after the arrival.

**Observed:** Of 300 frames each, 298 to 299 to the VM and **300 from it** are lost, in 3 of 3 runs. docs/adoption.md mentions only the host's frames *for* the VM.

**Cause.** The old host was retired as soon as its tables had the arrival, long before the unmanaged host's next `sync`. And a learning
VXLAN device discards a frame that contradicts a `permanent` entry (`vxlan_snoop` in Linux).

**Fix.**
- On a learning device, `sync` and `hand-back` write `dynamic extern_learn` entries, which follow the VM's frames and do not expire.
  Linux does not convert a permanent entry, so that is deleted first.
- The old host counts an unmanaged host as a sender for 6 s after its tables have the arrival, and the new host goes on pulling.
- The first direct frames from such a host wait for one more pull (`UnmanagedSenders`), or they would overtake those on the old host.
- The old host passes on its broadcasts too, because it may not flood to the new host yet. `BroadcastCopies` discards a second copy.

**Cost.** A move in a network with a VM on an unmanaged host finishes 6 s later, and the VM's next move waits for that. Frames through
the old host wait up to 10 ms for a pull. A guest on an unmanaged host can again divert another VM's frames within its own network by forging that
address, as before the first `sync`; `nolearning` prevents it.

**What remains.** A later `sync` is [late-sync-loses-frames](late-sync-loses-frames.md).
A frame that takes longer to the old host than a later one needs to the new host, plus a pull, is reordered.

**A race in the script.** Under load it lost the VM's first 23 to 157 frames. The new TAP device had existed for a fixed 1.5 s, overlayd had not identified it yet, and
such a port is blocked (`drop_no_adopted_port`). The migration scripts now also wait for the port's `txqueuelen` of 32,767, which overlayd sets
after identifying it. The libvirt hook waits only for the VM's entry, so a real guest that resumes before that point loses those frames too.

**Tests.** `tests/regression/adoption/k8-unmanaged-sender-move-loss.py` and `unmanaged-sender-without-learning.py`, and `UnmanagedPeer` in
`tests/datapath/unmanaged_peer_test.cc`.
