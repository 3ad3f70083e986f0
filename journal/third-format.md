# A third format

## Problem

The docs said that a third format needed few changes. In fact the stage table, the responder and the builds
named VXLAN and Geneve, a finalized store had no way back to `legacy`, and the formats' indexes were in
control messages, path masks, the runtime record and the handover state.

## Options

| Option | Cost |
|---|---|
| Three formats in one build, index 2 for the new one | Every array and mask grows, although a finalized fleet never speaks the first again. The UDP uplink's backlog token has room for two. Sweeps and cross-checks would ask in a retired format |
| Two slots, renumbered so that the old format is always 0 | Geneve changes its index between releases, so every message, payload and saved state needs translating while both releases run |
| Two slots, taken in turn | Chosen. Geneve keeps index 1 and the third format takes VXLAN's 0, so nothing that two generations share is translated. No code may take the higher index for the newer format |

Only the third was built. What remains to translate is the stage: `finalized` in one generation and `legacy`
in the next are the same state, so an assignment carries its generation and is converted where it is read.
The retired slot means different things to the two generations, so control messages carry the generation
too, and a receiver masks that slot.

## What the test found

The first run stalled at `switched` with no frame lost and none in the new format. The UDP uplink had
inherited the socket in slot 0, which was still bound to port 4789. It now checks the port.

At first control messages had no generation, on the reasoning that a format is used only under a lease
requested through its own port. That was safe, but a host asked its older peer in slot 0, took the silence for
a filter, and the rollout paused on a false fallback. Forgetting the silence when the format was newly offered
still failed one run in three.

The test does not cover the AF_XDP and vhost-user uplinks, adopted ports or VM moves across generations.

Its streams had only 64-byte frames at first, so no path was measured across generations. The second build takes about 930 CPU
seconds without optimization. A precompiled header of the libraries gained nothing measurable on a loaded machine.
