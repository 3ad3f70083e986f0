# A handover back to 0.3.0 loses held frames for a shared address

Status: fixed. Severity 2. Found by reading, by the model that introduced aliases in f745e51.

**Cause:** Such a frame is held as a copy with its receiver's alias as the destination, and was exported in that form. Release 0.3.0
knows no VM with that address.

**Fix:** While aliases are suspended for such a handover, the export restores the original addresses, and keeps one copy for each host.

**Limit:** Release 0.3.0 forwards a frame that was held for a move to every receiver of its address. If no owner is known, the others get it twice.

**Test:** `Aliases.AHandoverInASuspensionExportsHeldFramesWithoutThem`. It checks the exported state, and runs no program of 0.3.0.
