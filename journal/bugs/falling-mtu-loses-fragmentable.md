# IPv4 without DF that is lost to a falling MTU and overtaken is not fragmented and sent again

Status: open. Severity 2. Found by an independent model tester of tenants and guests. The frame gets a too-big event.

**Measured:** a lost frame that nothing has overtaken is fragmented and sent again. The script's first version had only that frame, and passed.

**Without sequence numbers, no fix keeps the order:** the MTU falls without a signal, so the sender learns of the loss a round trip later at best. By then a later, smaller frame of the flow has arrived, and sending
the lost one again would reorder the flow. Preventing that means holding every frame for a round trip behind each large one.

**With them,** the receiver waits behind the gap, but the sender repeats the frame unchanged, and it is lost again. Its fragments would have to share one number, replace
the frame in both hosts' digests and receipts, and follow a measurement within the receiver's 500 ms. That was not attempted in code.

**Test:** `tests/regression/devices/falling-mtu-loses-fragmentable.py`, an expected failure.
