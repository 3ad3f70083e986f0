# A bridge port whose name is not valid UTF-8 cuts an adopted host off from the controllers

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**How it showed:** A blocked port whose name ended in half a UTF-8 sequence ended every stream to a controller.

**Cause:** The name went into a protobuf string, which the controller cannot parse unless it is UTF-8.

**Fix:** overlayd replaces invalid sequences in its status and in its admin responses.

**Test:** `tests/regression/operator/port-name-disconnects-host.py`.
