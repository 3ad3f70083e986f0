# State that nobody has confirmed fails closed

Three kinds of state could be outdated without any local sign: a restored store, a restored disk, and the tables of a receiver beside an
unmanaged gateway. Each had a detector for the cases that leave a sign, and failed open in the rest. P2 outranks P6, so each now waits.

## The store

0.4.0 recognized a snapshot by etcd's Raft index, and a copied data directory by the replica's state directory. A copy of both passed.

**Chosen:** a replica that has been without etcd waits for every managed host. The Raft index, its key and etcd's maintenance API are deleted.
An outage is 3 s without a successful request from any thread, so a long decision does not count as one.

**Cost:** after an outage of etcd or of all replicas, one dead host blocks `export`, new networks and steps up. Two things bound that.
A replica that is not waiting vouches for the store, so a rolling restart needs no host. And `overlayctl confirm-store` ends the wait.

`confirm-store` first returned at its commit. A replica that read the entry only at the end of its outage then began to wait, for 3 s until
another one vouched, or indefinitely if that one stopped. The command now returns once every replica with a lease has sent a new heartbeat that
reports a confirmed store. That takes about 3 s, or the 5 s in which a dead replica's lease expires.

| Rejected | Why |
|---|---|
| Accepting a confirmation that a replica reads at the end of its outage | A backup from during that outage can contain it |
| `--skip-absent` on each command | The cloud's `network add` and a running rollout have no operator to pass it |
| Trusting an intact state directory | It may come from the same copy, or from a replica that was down meanwhile |
| Deleting the state directory too | In a fleet of unmanaged hosts, it is the only evidence of a lost change |
| Waiting only for the hosts that the store lists as connected | Any other may have joined after the backup |

## A rebooted host with an unmanaged peer

**Chosen:** it waits for a controller. The inode's birth time, which recognized only restored files, is deleted.

**Cost:** without a controller, such a host's VMs have no network after a reboot until the runbook's `cp`.

| Rejected | Why |
|---|---|
| Never reusing a VNI beside unmanaged hosts | Clouds reuse them, and a removed VM's address leaks in the same way |
| Trusting a witness that has not rebooted | It can lag too, and a quarantine does not wait for witnesses |
| Blocking only the unmanaged peers | The host would be live and drop frames. A host that waits reports why |

## A new address behind an unmanaged gateway

**Chosen:** in a network with rules, the receiver asks a controller. That reads etcd, sends any missing change, and then answers.
One query covers all waiting addresses of a worker, and is repeated after 100 ms.

**Cost:** without a controller of 0.5.0, new addresses are dropped, and after a restart all addresses are new.

**Rejected:** refusing `is_gateway` on an unmanaged host in a network with rules, or a second VM beside it. The first rules out an exempt hardware
gateway. With the second, the cloud's VM runs anyway, and would pass as the gateway for good instead of being denied.

**What remains:** a VM passes as the gateway until it is added to the inventory. If it takes an address that the gateway has used in the last
5 minutes, a receiver that lags together with all its witnesses still passes it, as it misses any other edit. `vm add --wait` does not return then.
