# Moves beside unmanaged hosts: an agent that acknowledges

## The problem

Release 0.4.0 did not know whether a kernel VXLAN host had followed a move. It guessed:

- The old host O let the new host N pull for 6 s, the documented interval of `sync` and a second.
- After that, O relayed unicast from a list in its memory. N paired relayed and direct frames by their contents.
- `sync` fetched the whole inventory with an operator's key every 5 s: 0.29 CPU seconds and 4.4 MB a call at 1,000 hosts.
- `sync` wrote sticky entries for every VM, although the cloud migrates VMs between unmanaged hosts without a call.

Seven tests failed for this: the four of [late sync](bugs/late-sync-loses-broadcasts.md), [restart](bugs/relay-ends-at-restart.md),
[identical frames](bugs/relay-drops-one-of-two-identical.md) and [first flood](bugs/move-repeats-first-flooded-unicast.md), and those of
[the idle overlayd](bugs/move-beside-unmanaged-sender.md), [`sync`](bugs/sync-cuts-off-migrated-vm.md) and [`vm move`](bugs/move-to-unmanaged-cuts-off-guest.md).

## How long the old host stays

These options were compared by reasoning and against the existing tests. Only the last was built.

| Option | Why not |
|---|---|
| The move stays unfinished until every host has acknowledged | One mechanism, the pull, which carries every kind of frame. But a host without an agent would block the VM's next move, O's hand-back and `wait --moves` for good, and N would poll O for every such VM |
| The same with a longer timeout, and no relay | Simplest. It loses the unicast that 0.4.0 relayed without a limit |
| No pull for unmanaged hosts, only the relay | The relay's drain is a round trip and a margin, and it cannot carry further addresses or frames that exceed the path to N. Learning hosts switch within the first milliseconds, and would lose the pull's exact order |
| Each awaited host in the VM's entry | Each acknowledgement would change the tables of the whole network: quadratic |
| **Pull until acknowledged or for 6 s, then a relay that the tables list** | Chosen |

The timeout remains, as the bound that a dead agent needs. It moved to the controller, and no longer decides whether a frame is lost: it only
changes the pull into a relay. That takes two revisions. The first lists O as a relay host, and the second, once O has applied the first, lets it end the pull.
With one revision, a worker of O could queue a frame after another had reported the last batch.

An acknowledgement is one revision for each host, in the store but in nobody's tables. It is written only if a VM awaits it, or for a single `sync`,
which cannot stay connected.

## Floods and identical frames

`RelayFilter` paired every relayed frame with an equal direct one, and so lost one of two identical frames. It is gone: relayed and pulled frames
now share `UnmanagedSenders`. Simply dropping the pairing would have repeated all frames of a flood for the 10 ms or more that the first direct ones wait, which three unit tests
forbid. Two *different* frames that both came both ways are evidence of a flood, and one is not. So a single flooded frame is repeated rather than an identical one lost.

## Which entries the agent writes

Linux has no owner for a forwarding entry. The rules follow from one fact: a managed host takes no frames for a VM that the inventory does not give it,
so an entry that leads there is wrong whoever wrote it. An entry that leads to an unmanaged host may be newer than the inventory.

- A state file would have had no record of 0.4.0's entries. The static bridge entry that `sync` has always written beside the VXLAN device's marks a pair as its own instead.
- On a learning device, writing nothing for VMs on unmanaged hosts would be exactly the kernel's behavior, but floods to every silent guest. An entry that
  follows the frames is kept. If it contradicts the inventory, either may be outdated, so it is removed and not written again.
- On a `nolearning` device that only floods, any entry can cut off a migrated VM. None is written without `--force`, although that leaves the flooding as it was.
- Flood destinations have no mark, so only the process that added one removes it.

## Wrong guesses

- The loss in `move-beside-unmanaged-sender.toml` looked like a fault of the relay. The relay should not have been running at all.
- Relayed broadcasts first went through `Peer::send_to`, which makes a directed copy of any group address. N dropped all of them.

## Not done

- Each change makes the agent list all devices and entries of its host. Only the controller's side is proportional to the change.
- No figure was taken for a controller with 1,000 agents.
- The simulation and [the model](../model/moves/README.md) have no move beside an unmanaged host. Unit tests, scripts and two scenarios cover it.
