# Frames around a new VM and an owner change

**Problem.** A reported VM sends before any host has its entry. Five places dropped those frames, and each now has a test that failed before.

| Where | Cause | Now |
|---|---|---|
| Its adopted host, after 1 s | The hold ended for good, so that a blocked port could not fill the shared queue | Each frame waits 6 s. Only a port with over 2,048 frames loses the hold |
| Its host, at the take-over | The hold device existed only while `overlayd` was the owner, and each request of the command replaced it | It exists from the classifier's installation on |
| A port with a placeholder address | It counted as identified | It counts as unidentified |
| A receiver without the entry | The frame had an unknown source | It waits there for 2 s |
| A receiver at its take-over | Its kernel needed no entry, and `overlayd`'s tables were 4 s old at 40 hosts | The command waits for the current revision last |

## Where a frame from an unknown source waits

| Option | Verdict |
|---|---|
| On the sender, until every host has applied the entry | Not built. An unmanaged host holds nothing, and one slow host would delay every new VM |
| The receiver asks the sender | Not built. A kernel does not answer, and only the controller knows the tags |
| **On the receiver, until the tables list the source** | Chosen. It needs no message. A removed VM's address is not held for 2 s, so that a successor does not inherit its last frames |

A fleet without a reporting host drops such frames at once, as before: `vm add --wait` precedes its VMs.

**Wrong guess:** the take-over's first wait passed when `overlayd` had lost its controller, because no wait includes an unmanaged host that is not connected.

## A hand-back that never ended

One hand-back of a crashed host in 59 timed out, because a peer had not settled its revision. 83 further runs did not show it, so the cause was found by reading.
The peer treats the host as managed until 4 s after its last fence request, and repeated an unanswered request for as long as it held frames. If the crash fell between a request and its reply,
the wait never ended, and neither did the outage. Two unit tests show that, with the same symptom. That it was the cause of that one run is not proven.
Toward an unmanaged host, a request now needs a reply since the previous one.
