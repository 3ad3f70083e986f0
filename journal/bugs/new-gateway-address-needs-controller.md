# Without a controller, a new address behind an unmanaged gateway gets no frame through

Status: open. Severity 2. It needs a network whose rules are enforced. After a restart of the receiver, every address is new.

**Cause:** The address could be that of a VM which the receiver's tables lack, and only a controller can rule that out. Delivering the frame would give such a VM the gateway's tags, so the receiver [fails closed](../unconfirmed-state.md).
An audited network no longer waits for that answer.

**Test:** `test_new_address_of_an_unmanaged_gateway_without_a_controller` in `tests/policy/test_connections.py`, an expected failure.
