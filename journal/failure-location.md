# Which end of the failing pairs is named

## Problem

Geneve was filtered to and from one rack, and a rollout by rack switched that rack first. `status`, the dashboard and once the pause
banner said "blocked toward" a healthy rack, in 3 of 3 runs of a model tester.

The search took any destination in which most pairs failed before it looked at a source. Hosts that have not switched send no Geneve,
so nothing refuted a healthy destination: all of its Geneve pairs came from the filtered rack, and all of them failed.

## Options

These were compared by reasoning about the cases in `tests/control/test_path_findings.py`. Only the last was built.

| Rule | Fails when |
|---|---|
| The scope with the most failing pairs, at either end | One canary fails toward two filtered racks and reaches a third: the canary is named |
| Scopes without a working pair first | Reports arrive at different times. The true scope still has stale successes, and a destination with two pairs has none |
| Failing pairs less twice the working ones, at either end | Chosen. A canary is still named if it fails toward over three times as many hosts as it reaches |

A rack used to need two failing hosts. That named a healthy rack while only one host of the filtered rack had reported, because that
host's working pairs inside its rack count against it. A rack now needs only to explain more than each of its hosts.

With two racks and one direction, the evidence fits both equally. The finding then names both.
