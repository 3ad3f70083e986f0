# IPv4 without DF that is lost to a falling MTU is not fragmented and sent again

Status: open. Severity 2. Found by an independent model tester of tenants and guests. The frame gets a too-big event, and later ones are fragmented.

**Cause:** the path's new MTU is known only after the frame is lost, and the resend log gives up a frame that exceeds it.

**What no fix can cover:** once a later, smaller frame of the flow has arrived, sending the lost one again would reorder the flow. Holding each frame until the previous large one is
confirmed would cost a round trip for each. A lost frame that nothing has overtaken, as in the script, could be sent again; that was not attempted in code.

**Test:** `tests/regression/devices/falling-mtu-loses-fragmentable.py`, an expected failure.
