# The cutover under a busy cloud

**Problem.** Every run from kernel VXLAN had a fixed set of VMs, and a power loss left the kernel's devices and programs in place.
A real cloud deletes, creates and migrates VMs throughout, and a real reboot removes everything that Overlay has installed.

## The lab's design

| Choice | Alternative | Why |
|---|---|---|
| Machine 0 draws the changes of each 250 ms, and sends them to the others in one barrier | Every machine draws the same changes, each with its own barriers | Which VMs are free depends on when earlier commands have ended, which only machine 0 knows. Four barriers for each of 20 changes a second on 100 machines are 16,000 messages a second |
| A `sleep` process in the host's namespace holds the TAP descriptor, and the generator shares it | The generator opens the device | `overlayd` looks for a hypervisor only in its own namespace. With its own devices, a generator waited up to 7.8 s for the RTNL lock, and the run was void |
| A reboot deletes the devices, programs and tables in the same namespace, and keeps the bridges | A new namespace, or new bridges | Deleting the bridges of two hosts held the RTNL lock for 22 s. The fabric and the generators hold descriptors of the uplink and of the guests' devices. Sysctls therefore outlast a reboot |
| VMs move only between adopted hosts | Also from and to unmanaged ones | Those moves promise no order, so the checkers would have needed a new excuse |

## What the first runs found

With 5 and 20 hosts, on a loaded machine:

- `take-over` refused a host for as long as its bridge remembered a deleted VM's address.
- A VM that was added during a `take-over` was reachable through the kernel, and then lost 14 frames at the owner change.
- After a reboot, the agent of an adopted host wrote kernel entries, so its guests sent past `overlayd` for 300 ms.
- After a reboot, `overlayd` was live 70 ms before it had bound the existing ports, and lost the frames that its peers sent again.

## Question for one idle machine

Do 40 hosts at 300,000 frames/s, and 100 hosts, keep the promises under this cloud? They create 6,000 and 14,000 devices, whose removal stalls a shared machine for minutes.
One machine of 32 cores answers it.

Two runs of 40 hosts at commit f571ab1b gave no answer, and 100 hosts were not run.

| Seed | Result |
|---|---|
| 301 | Failed in the large wave. Deleting two hosts' bridges held the RTNL lock for 22 s, and a `take-over` timed out on a VM that was being added |
| 302 | Reached `finalize`, but is void: the hypervisor took 21% of the machine's time in the large wave, and the fabric overflowed. It also showed repeated frames after a reboot |

Those repeats came from a new VXLAN device that delivered packets uncounted until it was bound. `overlayd` now binds before it forwards. The lab had also left the programs on the bridges, so those reboots were not complete.
In the 5-host scenario on that machine, the frames for a VM that had just moved waited 84 ms, 33 ms too long. That is untraced.

## Questions for borrowed machines

1. One idle machine of 32 cores: which promises do 40 and 100 hosts break under this cloud, and why? The shared machine runs compilers and cannot hold their devices.
2. Once those pass, 101 machines of 4 cores: do 400 hosts keep the promises at 3 M frames/s, and where does the time go? Four hosts at that rate fill 4 cores, so no smaller cluster answers it.
3. Once that run finishes, the same for 1,000 hosts at 7.5 M frames/s, on 251 machines.

Some machines lose up to half of their time to their hypervisor, and one such machine makes a run void. The clusters for questions 2 and 3 therefore start with spare machines of 8 cores.
Each runs a fixed load for 8 s, and those that lose the most are given up before the first run.

A first run of each size found the faults in [where-time-goes.md](where-time-goes.md#under-a-busy-cloud). The last cluster asks whether 1,000 hosts finish with their fixes, and whether three seeds of 400 hosts lose a frame.

## 40 hosts on borrowed machines

These runs had the programs of 292ff587, while the lab's fabric was being fixed. The machine of 32 cores lost 5% to 44% of its time to its hypervisor.

| Machines | Seed | Result |
|---|---|---|
| One of 32 cores | 401, twice | Ended at the first reboot, because the machine lacked a library of `nft` |
| The same, with `rcu_expedited` | 401 | Failed: 1 frame lost, and 198,000 late in the fabric's unread TAP devices |
| With the fabric reading them all | 401 | Void, without a violation |
| The same | 401 | Failed: 1 frame of a VM that was being added was lost at an owner change, and 117 were late after a reboot |
| The same | 402 | No controller answered for a minute after the second reboot. Untraced; the machine had lost 44% earlier in that run |
| Six of 8 cores | 403 | P1 to P6 held. Failed with 14,079 late frames; the listed ones were on one machine that stalled for 2 s |

100 hosts were not run on one machine.
