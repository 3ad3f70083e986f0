# By default, an owner change reorders frames if path delays differ by over 4 ms

Status: fixed where the probes see the slow path. Severity 2. Found by the project's own journal, and reproduced by an independent
model tester of adoption.

**How it showed:** with the default options, `take-over` reordered 23 to 29 frames on paths whose delays differed by 30 ms.

**Cause:** the hold assumed that no two paths to a peer differ by more than 4 ms.

**Fix:** unless `--path-delay-spread-us` is given, the command measures the paths with TCP probes from 64 source ports, and holds
for the largest difference between two round trips. The lab's fabric sent everything but tunnel packets over its first path; it
now selects these probes' paths by their ports, as ECMP does.

**Rejected:** tunnel packets as probes, because an unmanaged host answers none; UDP to a closed port, because Linux limits the
ICMP errors to about one a second.

**Cost:** 64 to 192 small packets for each peer, and 512 ms outside the hold for each round in which a probe gets no reply. A
round trip can double the difference, and so the hold. The probes are a sample: a path that they miss, that answers after 512 ms
or that slows down afterwards still reorders, and so does any path behind a firewall that drops them. Only the option's 2 s
exclude that.

**Tests:** `tests/regression/adoption/known-k15-path-delay-spread.py`, `test_hold_outlasts_the_slowest_path`.
