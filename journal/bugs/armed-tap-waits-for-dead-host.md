# An armed `tap` guest cannot send to a VM that moves, for as long as its planned host is dead

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `web` (a `tap` port on h1) is armed for h2, and h2 dies before the migration. Before the operator cancels that
move, `peer` is migrated from h3 to h4.

**Observed:** None arrives in 20 s: 39,999 of 40,939 missing, of which 24,720 are already dropped as `drop_hold_overflow`
(3 of 3 runs). The other direction works. When the move was cancelled in another run, frames that were 15 s old arrived.

**Cause:** `OutgoingRoutes::update_routes` (src/datapath/outgoing_routes.cc:183) opens no granted route while
`confirmed_at < renewed_at_`. For a `tap` port with a next host, `MovingPort::locate_guest` (src/datapath/moving_port.cc:76)
advances `confirmed_at_` only on that host's reply.

**Test:** `tests/regression/tenants/armed-tap-waits-for-dead-host.py`, an expected failure.
