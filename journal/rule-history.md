# Verdicts that depended on history

Independent testers found frames whose verdict depended on what the classifier or a connection table had lost, and not on the rules. The shared maps must keep
the layout of 0.5.0 for a handover, which ruled out several simpler designs.

## Rules that leave the classifier

A missing entry in the directory meant two things: the network has no rules, or they are not published. Packets from the uplink took it for the first, and local frames for the second.

| Option | Verdict |
|---|---|
| An entry for every network, and deny without one | 0.5.0 publishes none for a network without rules, so a handover would drop its frames |
| Look up the destination again at the VXLAN device | One more hash lookup for every packet of a network without rules |
| Withdraw the rules after the ports are bound | A VM that the same update adds would lose its first frames |
| **A tombstone for 10 s, which says which of the two it is** | Chosen. It costs nothing per packet |

The programs of 0.5.0 deny under either tombstone. A downgrade within 10 s of removing a network's last rule can therefore drop its frames until the old `overlayd` has read the directory.

## An accepted TCP connection without its entry

| Option | Verdict |
|---|---|
| A higher priority for its entry | Other accepted connections would still replace it, or peers could fill the table. |
| Resume no connection once an entry was replaced | Older connections of a busy server would stall for good |
| A bit for each port | It needs 8 KiB, and a block has 4,048 spare bytes. Ports that share a bit would stall older connections |
| **An exact set of 1,024 ports** | Chosen. Ports from 32768 have their own half, so passive FTP displaces no service |

**Wrong guess:** the first version recorded the port at each SYN-ACK. An independent tester showed that this stalls the older connections that a peer-to-peer program has opened from its listening port.
The port is now recorded only when an entry is lost, and the peer's FIN or reset no longer lets an entry expire. Such a program is still affected once its table has overflowed.

## A flow that the peer has opened, after its rule has gone

If the VM may open the same flow, its next datagram is either a request or a late answer, and the packets are the same. Taking it for an answer denied allowed replies for 300 s.
Taking it for a request lets any server that streams, and that may reach all ports, keep its client's flow alive.

The flow now ends at its first denied datagram, but only with evidence that the VM can be the client: equal ports, a rule that names the peer's port, or a flow that only the default had admitted.
Deciding when the flow is accepted would save that datagram. It was rejected, because a plain exchange of requests and answers would then outlast its rule.

**Wrong guess:** the third kind first had a phase of its own. An independent tester showed that 0.5.0 takes it for a flow of the VM's own after a downgrade, and drops it in a move,
so the flow outlasted a later denial. It is now an ordinary accepted flow with a second entry, whose key 0.5.0 never looks up.
