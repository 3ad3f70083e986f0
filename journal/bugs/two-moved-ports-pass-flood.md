# While overlayd is down, one flood passes between two ports that come from other bridges

Status: fixed on kernels with `CONFIG_NFT_BRIDGE_META`, such as Debian's. On others it remains only while the device keeper is down too, or late. Severity 1. Found by a developer. The rest of [moved-port-passes-unlisted-source](moved-port-passes-unlisted-source.md).

**Trigger:** overlayd is down, and two ports move from unrelated bridges to an adopted one. 1 of 20 denied frames arrives. By reading, the same holds for one moved port that is no TAP device,
or that was itself created while overlayd was down.

**Cause:** Without `CONFIG_NFT_BRIDGE_META`, a rule sees only a frame and its two ports. A bridge floods to its newest port first, so that copy looks like a frame between two ports that have
stayed on an unrelated bridge, which must pass. Dropping the first frame of a port that is no TAP device would cost a guest [behind a firewall bridge](firewall-bridge-cuts-off-guest.md) that frame.

**Failed attempt:** A rule, added with `nft`, dropped the frames between two TAP devices that were listed on different bridges. No denied frame then passed in the test's case. But 1 of 20 still
passed between two ports from the same bridge, and a port that moved between two unrelated bridges got 0 of 20. Two ports from one bridge give a rule the same input before and after their move.

**Fix:** With that option, a rule matches the names of the adopted bridges. [bridge-isolation](../bridge-isolation.md) has the options for other kernels, none of which closes it.

**On other kernels:** The device keeper [follows the link notifications](restarted-guests-of-host-bridge.md), and blocks a port that joins an adopted bridge. Blocking the first of the two ports suffices,
so the keeper has the time of the second port's move. No rule of such a kernel can be quicker.

**Test:** `tests/regression/adoption/two-moved-ports-pass-flood.py`. `two-moved-ports-without-keeper.py` stops the keeper too, and is an expected failure on the development kernel.
`moved-ports-pass-flood-on-debian.py` runs that on Debian's.
