# A cold move next to a live move repeats held broadcasts

Status: fixed. Severity 2. Found by the model of moves, once it had cold moves and additions.

**How it showed.** A lagging sender holds a VM's copies of broadcasts for its dead host, while the restarted VM gets the shared
copies on another. [The earlier fix](cold-move-repeats-broadcasts.md) discards the held ones when the sender learns of the cold move.
They were delivered again if the sender learned only of a live move that followed, if a live move preceded the edit, or if the
sender's own VM moved and its new host pulled them.

**Cause.** Only a settled location on another host counted as a cold move, and only the holder's knowledge was checked.

**Fix.** A VM's entry and location name the epoch of its last cold move or addition. A host that passes that epoch discards its
copies for the VM. An old host names the locations that its unsent copies were made for, and the new host checks them.

**Rejected.** Inferring the edit from the hosts in two locations. A missed cancellation looks the same, and must lose nothing.

**Cost.** One field in a VM's entry and in a location. A location or a transfer from release 0.3.0 lacks it, and is treated as before.

**Tests.** `ColdMove.RepeatsNoBroadcastIfTheSender*`, `model_moves_edits` and `model_moves_without_discard-*-broadcasts`.
