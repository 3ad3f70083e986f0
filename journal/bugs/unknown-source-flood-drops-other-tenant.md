# One tenant's frames from unknown addresses drop the first frames of another tenant's new VM

Status: fixed. Severity 2. Found by an independent tester.

**Trigger:** a guest of an unmanaged host sends about 1,500 frames a second from an unlisted address. A VM of another network starts on that host.

**Observed:** an adopted receiver delivered 0 of the new VM's first 20 frames, and all 20 without the flood.

**Cause:** `UnknownSources` had one share for each sending host, and eight full shares took all of its capacity.

**Fix:** a share belongs to one network of one host. At the capacity, the network that holds the most loses its newest packets.
A fixed limit for each network would only have raised the number of networks that a flood needs.

**Test:** `UnknownSources.AFloodInOneNetworkDisplacesNoFrameOfAnother`.
