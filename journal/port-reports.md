# Hosts report their ports

## The problem

Every VM needed `vm add` before it started and `vm move` before it migrated, and no cloud makes those calls. A new VM on an
adopted host got no DHCP answer, and a migration without a call cut the guest off. `import --merge` was a serial snapshot of a changing fleet.

## Who reports, and what

| Option | Verdict |
|---|---|
| `overlayd` on adopted hosts, and the agent on the others | Not built. Two copies of the rules for a port's identity |
| Events: "port added", "port removed" | Not built. A lost stream or a change of replica needs a second mechanism that compares everything |
| The host's whole list of ports | Not built. A network node has 300 |
| **The agent on both, with the difference between its ports and its tables** | Chosen. It is empty when nothing happens, it is complete after any failure, and a replica keeps nothing that outlives a stream |

The controller drops a reported port that calls for no change, and the agent repeats its report after each change of its tables. Keeping such
ports instead had a race: "the port is absent", sent while a move was armed, would remove the VM just after its arrival.

## A second port

Two requirements conflict. A second port must begin a move, and a host must not be able to take a VM that runs elsewhere. But once a move
is armed, the new host decides when the guest has arrived, with no controller.

| Option | Verdict |
|---|---|
| Arm at the second port, and undo the move if the old guest still sends | Not built. Any host could take any VM for seconds, and an idle one for good |
| Wait until the old port has gone | Built, as the rule for hypervisors other than libvirt and [Proxmox](port-marks.md). The guest is cut off from its arrival until the old QEMU exits |
| Look for QEMU's migration thread on the old host | Not built. It starts after the destination's hook has returned, so the hook could not wait for the move. It would serve Proxmox |
| **The old host reports that libvirt is migrating the domain** | Chosen. libvirt writes that into the domain's status file before it contacts the destination |

The consent is a field of the VM's entry, because the two hosts may use different replicas. The status file also has the address of an idle guest and the
domain's metadata. libvirt's API has them too, but must not be called while a hook runs.

ICMP echoes lost in `virsh migrate --live`, at 200 a second, from a client on an adopted host (`tests/discovery/measure_migrations.py`, libvirt 9.0, QEMU
without KVM, on a loaded machine):

| | Kernel VXLAN alone | Without the hook | With the hook |
|---|---|---|---|
| Adopted to adopted | | 1, 1, 1 | 1, 1, 1 |
| Adopted to unmanaged | | 11, 12, 11 | 4, 4, 6 |
| Unmanaged to adopted | | 5, 9, 5 | 3, 2, 4 |
| Any | 3 to 55, median 12, in 9 runs | | |

The one echo is the frame that QEMU reads after it has stopped the guest. The other rows follow the guest's downtime, which varies with the load.

## How soon a new VM is reachable

The goal is 200 ms at p99. `tests/discovery/measure_new_vms.py` creates and deletes 200 VMs in turn on three adopted and two unmanaged hosts, all on
three CPUs. It times each from the first evidence of its address to a round trip with a guest on every host. The goal is **not shown**, because every run
shared its kernel with other fleets:

| Load average on 32 CPUs | Evidence | Median | p99 |
|---|---|---|---|
| 70 to 110 | libvirt | 116 ms | 484 ms |
| 70 to 110 | First frame | 114 ms | 379 ms |
| 115 to 140, after the two changes below | libvirt | 119 ms | 1,716 ms |
| 115 to 140, after the two changes below | First frame | 37 ms | 1,162 ms |

Just after the second pair of runs, one request that only takes the RTNL lock needed 240 ms at p99, and a new port needs several. In 30 samples, the report was
committed after 2 to 44 ms. The rest is the control thread of `overlayd`, which `strace` showed waiting for RCU grace periods:

| Call | Time | Now |
|---|---|---|
| Closing the hold device, after raising a new port's `txqueuelen` | 60 to 80 ms | On another thread |
| Closing an nftables socket after a deletion | 40 ms | The socket is kept |
| Closing the relay of the previous, deleted VM | 40 to 70 ms | Unchanged. A new relay may need the same name at once |

The load differed too much to give either change a figure of its own.

With incremental binding, on four CPUs of a machine with a load average near 100, a second thread timed one request for the RTNL lock every 3 ms:

| Evidence | Median | p99 in two runs | Samples over 100 ms in the second run | The longest of those without its waits for the lock |
|---|---|---|---|---|
| libvirt | 23 and 26 ms | 452 and 423 ms | 16 of 200 | 104 ms |
| First frame | 28 and 24 ms | 296 and 126 ms | 5 of 200 | 46 ms |

That suggested that an idle machine would meet the goal. **It does not.** On an idle AMD EPYC with 32 virtual CPUs, three runs with libvirt's evidence had
a median of 183 to 195 ms and a p99 of 314 to 324 ms. An RCU grace period takes about 30 ms there, so the median is about six of them.

`strace` and the kernel's behavior explain them. Linux 6.18 holds the RTNL lock for a grace period whenever it adds or removes a tcx program. Linux 7.3, on the loaded machine, adds one in
10 to 30 µs, which is why the loaded machine was faster. Each sample paid for two programs on the port, one on the relay, one on the hold device for the `txqueuelen` change,
and the removal of that device and of the previous VM's relay.

The relay now has a `clsact` filter, and the hold device is kept. Three alternating runs on an idle machine with Linux 6.18, of 100 VMs and 20 networks:

| | 292ff587 | 71a686bf |
|---|---|---|
| New VM, median | 181, 192, 188 ms | 138, 133, 133 ms |
| New VM, p99 | 309, 292, 285 ms | 195, 221, 201 ms |
| New port of a declared VM, median | 73, 76, 68 ms | 44, 46, 44 ms |
| Take-over | 4.0, 3.6, 3.5 s | 3.6, 3.4, 3.4 s |
| Hand-back | 3.4, 3.4, 3.5 s | 3.2, 3.1, 3.0 s |

The goal is met in one run of three. The two changes were not measured apart, and the remaining 133 ms were not traced on that kernel. The port's two programs are part of them,
and the agent's scan waits for the same lock.

The six programs of a network cannot be batched: no call takes two devices, and threads would queue for the RTNL lock. `clsact` needs no grace period, but adding it drops
a live device's packets and excludes libvirt's ingress qdisc. So a hand-back only lets the agent work while it detaches, which until then had left moving VMs unreachable.

## Wrong guesses

- `network add shop --vni 7` first renamed a reported `vni-7`. That cut off its VMs for good: hosts take a new name for a reuse of the VNI, and drop the
  network's entries. A network now keeps its name.
- The hook's operation `start` is too early, because the status file does not exist yet. `started` still precedes the first transfer of a migration.
- A reported VM that an operator had tagged would have lost its tags at its next restart. Any such edit now declares the VM.

## Joining, and adoption in waves

| Question | Options | Chosen |
|---|---|---|
| What a token is | A secret on a port without client certificates; a short-lived client certificate | The certificate. It is 1,400 characters long, but every connection stays mutual TLS, and no replica stores tokens |
| Who signs a host's key | The operator's machine, which would have to be online; a second authority, which the existing `pathlen:0` forbids below the first; the controllers | The controllers, if the operator gives them `ca.key` |
| Who runs `take-over` | New messages on the agent's stream; the same command with the host's certificate | The command. The operator API admits its four calls for that host, while an operator's request is pending |

## The agent during an adoption

One lock excluded the other commands and the agent for a whole take-over. In a large wave of 1,000 hosts that was 28 to 60 s without an acknowledgement, and moves timed out.
Commands now exclude each other by binding an abstract socket, and take the agent's lock only for the owner change. A second lock on the namespace's inode was not possible,
because `fcntl` needs a descriptor that is open for writing. From the owner change until the host is managed, nothing acknowledges a move for it.

In the same wave, each changed host record made every agent dump 3,400 entries. Skipping those passes would leave entries wrong, because they depend on which hosts are managed.
Such a pass now waits for 50 times the duration of the last one, or for the next periodic check. Neither change has been measured at that scale.
