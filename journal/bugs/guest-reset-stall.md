# A guest's device reset unmaps its memory on the worker, and all other tenants wait for it

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** a vhost-user guest whose network buffers have, over time, been spread over its memory. Its front end then sends
`SET_MEM_TABLE` again, as QEMU does at every driver reload, reboot and resume, so a tenant can repeat this at will. The script uses
a minimal front end with 3 GiB that sends one valid frame from each 64 KiB (49,000 frames). How fast an unmodified Linux guest spreads
its buffers was not measured.

**Observed:** its frames stop for 220, 470 and 550 ms in 3 of 3 runs, from the moment of the request.

**Cause:** `Session::set_memory_table()` (src/io/vhost/session.cc:231) calls `clear_regions()` on the worker, under the port's mutex,
even if the table is unchanged. `munmap` then removes a page table entry for every page that the worker has mapped, and each read
fault had mapped 16.

**Fix:** that of [guest-exit-stall](guest-exit-stall.md). In one run the other tenant's longest delay was 7.1 ms.

**Not chosen:** keeping an unchanged region. After a SIGBUS its mapping is no longer the file's.

**Tests:** `tests/regression/devices/guest-reset-stall.py`, and `VhostFaultTest.FreesTheMemoryOfAFrontEndOnAnotherThread`.
