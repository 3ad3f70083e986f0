# On 1,000 hosts, `stage switched` starts a storm of lease requests and loses frames

Status: open. Severity 1. Found by an independent model tester of scale.

**Trigger:** the fleet and traffic of `scenarios/thousand-local.toml` on an idle 32-core machine, and one `stage switched`. No fault is injected.

**Cause (inferred, not traced):** the switch briefly saturates the simulated underlay. Hosts take the queueing for dead paths and repeat their requests, so the
load grows while it should fall. The failing runs needed 5 to 11 s of room, so the lab's capacity is part of the trigger, but a real underlay can be congested too.

**Test:** `tests/regression/scale/switch-request-storm.sh`, an expected failure.
