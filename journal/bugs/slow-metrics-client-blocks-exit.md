# A slow metrics client keeps `overlayd` from exiting after it has stopped forwarding

Status: fixed. Severity 2. Found by an independent model tester of resource exhaustion.

**Trigger:** a client of `metrics_address`, which needs no credentials, sends its request at two bytes a second. `overlayd` gets SIGTERM, as in `systemctl restart`.

**Observed:** in 3 of 3 runs it stopped forwarding at once (1 or 2 of 2,000 frames passed), and was still running after 20 s. Under the
shipped unit, a restart would be an outage
until systemd's stop timeout, 90 s by default.

**Cause:** `kTimeout` (`src/daemon/metrics_server.cc:14`) limits each read, and not the request. `~MetricsServer` joins the request's thread
(line 54), after the data plane
has been destroyed (`src/daemon/daemon.h:75-77`).

**Fix:** `common::HttpListener` has one deadline for the whole request, and ends its connections within 100 ms when it stops. The controller uses it too.

**Cost:** A client must send its request within 1 s, or 5 s to a controller.

**Tests:** `tests/regression/stress/slow-metrics-client-blocks-exit.py`.
