# One connection without credentials makes `overlayd` or a controller allocate without a limit

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** a client connects to `metrics_address`, or to the controller's `--http-listen` port, and sends bytes without a line feed.
A misdirected binary stream does that too. The runbook puts the controller's port on `0.0.0.0`.

**Observed:** in 3 of 3 runs, 256 MiB of input raised the peak memory of `overlayd` by 255 to 256 MiB and that of the controller by 255 MiB.
In a longer run `overlayd` grew by 508 MiB in 7 s. The units set no `MemoryMax=`, and `overlayd.service` has
`OOMScoreAdjust=-900`, so the kernel would end guests first. Only the loopback (plain HTTP) form of the controller's port was run; its
HTTPS form uses the same parser and asks for no client certificate.

**Cause:** cpp-httplib 0.11.4 reads a request or header line into a growing buffer, and checks its length only afterwards. It also limits neither the
count of headers nor the duration of a request. `src/daemon/metrics_server.cc:23-27` and `src/controller/http_server.cc:55`
limit only the body and each single read, and the token is checked after the headers are parsed.

**Fix:** Both programs use `common::HttpListener`, which gives a connection 32 KiB and a deadline, reads no body, ignores `Range`, and
accepts 64 connections at a time. Reading the library showed the last three: it decompresses a chunked body without a limit, and copies the
response once for each range.

**Not chosen, or wrong at first:** Wrapping the library's stream. Its plain and TLS connection handlers are private, so the listener has its own stream on an OpenSSL BIO.

**Cost:** One request per connection, so the dashboard repeats its TLS handshake for each poll.

**Tests:** `tests/regression/stress/http-line-unbounded-memory.py`, and `tests/daemon/test_metrics_clients.py`.
