# Rewriting the classifier's device map can lose a frame

Status: fixed. Severity 2. Found by a developer who was tracing a single lost frame in
`adopt_migration_delivers_the_frames_for_a_silent_address_of_a_gateway`.

**How it showed:** Only in an experiment. A loop that wrote the unchanged entries of `device_map` 15,822 times lost 2 of 2.8 million frames
between two local guests, and one was counted as `drop_spoofed_source`.

**Cause:** overlayd wrote every device's entry once a second and after each link event. Linux replaces a hash map's element on each write, and
reuses the old one at once, so a program on another CPU could read another device's role and slot.

**Fix:** An unchanged value is not written. A changed entry, as when a relay gets its port, still has the race, for that device's frames only.

**Elsewhere:** By reading, a frame for the port of the previous queue change could enter the hold of the next port if that began while the
classifier ran. The classifier now reads the port again after the gate. That race was not reproduced and has no test.

**Not explained:** At the measured rate, this accounts for about 1 in 100,000 runs of that test, so its lost frame may have another cause.
These lost nothing at 06e6edc under load: 3,000 link events, 1,900 changes of a bridge's ports and 2,700 rewrites of the nftables sets, each under
40,000 or more local frames a second; 62 migrations beside 1.3 million remote frames; and 15 runs of the test itself with 10,000 background frames a second.

**Test:** `OwnerChangeTest.AttachingAnUnchangedDeviceDoesNotReplaceItsMapElement`.
