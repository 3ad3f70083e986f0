# An `export` and `apply` with overlayctl 0.4.0 turns off `loss_repair`

Status: fixed.

**Cause:** That release omits the setting from its export, and sets `knows_all_settings` in its `apply`, so the controller took the omission for an edit.

**Fix:** The programs add their release to gRPC's user agent, which also serves for later settings. The controller refuses a `replace` from a C++ client
without it, if it would turn off a network's `loss_repair`.

**Not covered:** A file that 0.4.0 has exported and the current `overlayctl` applies, and an `apply` that a replica of 0.4.0 serves.
