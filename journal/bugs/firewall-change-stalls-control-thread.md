# A firewall change made the control thread read every route again

Found at fb0903a8 by an independent model tester of limits. With 5,000 peers and a route that hashes on ports, a committed rule was enforced 9.6 s late.

**Cause:** The table stored only the result of routes and filters together, and read all routes in one call.

**Fix:** It keeps the routes, and a firewall change only evaluates the filters for them. Routes are read for 10 ms at a time. The rule now applies after 0.3 s, as in the control.

**Test:** `tests/regression/limits/firewall-change-stalls-control-thread.py`.
