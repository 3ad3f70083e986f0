# A port that appears while its agent is stopped is now and then never added

Status: not traced, and not seen since the changes below. Severity 2.

**How it showed:** A draft of `test_new_vm_with_the_addresses_of_a_deleted_one_inherits_no_flow` stopped a host's agent with `SIGSTOP`, deleted a guest, created one with the same MAC address on that
host, and sent `SIGCONT`. In 3 of 38 runs at a load average of over 100, the controller made no change for the new port within 30 s. The agent logged nothing. In one of them the port did get frames,
so the agent had probably marked it, and its report or its stream was stuck.

**What did not reproduce it:** 12 runs that would have printed the agent's threads and system calls, and 12 without the pause. The test now has no pause: it changes the domain's UUID instead.

**Changes:** An agent sent a report once, so any lost or discarded one lasted. It now repeats a pending report at each check. A controller also ignores a report from a closed stream, which could replace that of the next one.

**Test:** `test_port_that_appears_while_its_agent_is_stopped_is_reported` has the pause again. It does not fail reliably without the changes.
