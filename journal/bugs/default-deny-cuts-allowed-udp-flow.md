# Default deny cuts allowed udp flow

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** `--stateful true` comes before `--default deny`, and an open UDP flow's server sends first. After the second edit the flow gets no reply for 300 s (measured: 300.9 s), although its rule exists and its client keeps sending. `trace` allows the reply. The client's packets do not cure it.

**Cause:** The server's datagram recorded the flow as the peer's, and the client's datagrams never changed that.

**Fix:** The first denied datagram [ends such a flow](../rule-history.md), and the client's next one opens its own. That one datagram is still lost.

**Test:** `tests/regression/rules/default-deny-cuts-allowed-udp-flow.py`, and `AFlowWhoseServerWasFirstUnderTheDefaultGetsRepliesAgain` in `tests/policy`.
