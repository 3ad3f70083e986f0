# A new VM on a kernel host passes as that host's gateway if the gateway has just used its address

Status: fixed. Severity 1. The rest of [K18](k18-previous-release-sender-tags.md), found while fixing it.

**How it showed:** 20 of 20 frames of a denied VM arrived at a receiver that was cut off from the controllers, although its witness had the change. The gateway had sent from the VM's address in the last 5 minutes.

**Cause:** The witnesses confirmed the tables only for an address's first frames.

**Wrong guess:** That a witness can tell the receiver only that it has missed a change, so that the receiver would have to stop all the gateway's flows. An independent model reviewer
pointed out that the controller can tell the witnesses which addresses have changed.

**Fix:** The controller gives a host's witnesses the last 48 addresses that VMs have taken beside an unmanaged gateway in its networks with rules. A worker that has had frames from such a gateway's
unlisted addresses asks its witnesses every 200 ms. It treats a reported address as new again, so its frames wait for the tables. The gateway's other flows go on.

**Cost:** Up to 20 requests a second from such a worker, until 5 minutes after the last frame. A new field in the tables and in the witness reply, which 0.3.0 ignores. A receiver that misses
over 48 such addresses between two replies holds the frames of all unlisted addresses of unmanaged gateways until it has the tables.

**What a receiver cannot know:** The VM's frames pass until a witness has the change and has answered, which takes up to 200 ms more. A witness of release 0.3.0 reports nothing, and a
controller that starts from a snapshot has no earlier addresses. See also [kernel-vm-passes-as-gateway](kernel-vm-passes-as-gateway.md).

**Tests:** `tests/regression/devices/kernel-vm-takes-gateway-address.py`, `GatewayWithoutAliases.AWitnessReportsThatAVmHasTakenAKnownAddress` and
`TableEncoderTest.WitnessesHearOfTheAddressesTakenBesideAnUnmanagedGateway`.
