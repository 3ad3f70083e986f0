# Leases for every frame to a managed peer

## Problem

A sender must not use a format that its peer has closed, whatever either of them missed. The starting
design used leases with one exception: unleased VXLAN under a permission from the controller, which
expires unless refreshed.

## Options

| Option | Cost |
|---|---|
| Unleased VXLAN under a refreshed permission | A second safety argument with its own timer. Controller traffic to idle hosts. An eviction has to wait out the permission. When every controller is lost, the whole fleet moves to leases at once, on a code path that was not in use before. |
| Leases always | Two packets per active pair every 2 s at `legacy` too, which is what `switched` costs anyway. The first frame to an idle peer waits a round trip. A one-way partition stops both directions. |

We chose leases always. The first option was not built. It also saves less than it seems: a restarted
sender needs a reply from the peer to drain the other format, and large frames need one to be confirmed.
Only unmanaged peers get unleased VXLAN, and `committed` is the stage that ends that.

## Details that mattered

- **The nonce is the request's send time.** The engine's clock never repeats a reading, and replies are
  authenticated, so a reply says by itself when its lease ends and which frames it proves delivered. There
  is no table of outstanding requests, a late reply still counts, and a replayed one changes nothing. The
  retry timeout can be capped at 200 ms even when one peer's round trip is longer.
- **That cap alone was a wrong guess.** With 1,000 hosts on an overloaded machine, round trips passed 200 ms
  and never recovered: 4.7 M lease requests against 167,000 tenant frames in 63 s. Most pairs there send one
  frame and never get a sample of their own. The timeout now has a floor of four times the host's recent
  round trip over all peers, which lifts the cap when everything is slow and not when one peer is dead.
- **The requester picks the reply's path.** With replies in the request's format, a port filtered only in
  the reverse direction would look dead in the forward direction, and be fenced while it carried frames.
- **A stage notice.** Without it a peer learns of a changed offer at its next renewal, up to 2 s later,
  which is the whole budget for a rollback.
- **The start gate is a wait, not an announcement.** The design also allowed a shortcut in which all peers
  acknowledge. That needs current tables and a million messages at 1,000 hosts, to save 5 s in a rare
  case. Instead each process records its open formats in the runtime directory, so a crash or a planned
  downgrade waits for nothing. Without a record we wait the full time and do not count machine uptime: a
  deleted runtime directory looks the same as a fresh boot.

## Renewing after 500 ms

A pair below 128 frames/s tested its port only at its renewal, so it lost frames to a filter for 2 s, and up
to 3 s if they were sparse. A frame now renews a lease that is 500 ms old. The lease still lasts 3 s.

`costs.toml --seed 2 --scale 0.05` (50 hosts at 7,500 frames/s, on a shared 32-vCPU machine) went from 1.88% to
2.39% control packets, together with the cross-checks of lanes.md. A steady pair at 50 frames/s went from 2% to
8%. An interval of 250 ms was not run: with 37 active peers that never pause it would pass 5% on paper.
