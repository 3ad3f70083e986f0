# The host's rules were incomplete for a second after a TAP device joined a bridge

Status: fixed. Severity 1. Found by a developer's review of the fixes for bridged guests.

**Symptom:** until the next periodic check, a frame for the bridge's address reached the host's stack, and the bridge reassembled the port's fragments.

**Cause:** the bridge's chains were created only once a check had seen the bridge.

**Fix:** Three shared chains look the port up in sets, which contain every TAP device from its creation on. The rules for the guest's own port
need the bridge, and now follow the kernel's notification instead of a timer. Sharing the chains also removes Linux's limit of 1,024 hooks as a limit on bridged ports.

**Cost:** Every bridge of a host with a TAP port passes these chains. A guest that is already on the bridge keeps its access to the host until `overlayd` has handled the notification.

**Tests:** `StackIsolationTest.CoversABridgeBeforeTheNextCheck`, `FragmentIsolationTest.BridgeReassemblesNothingBeforeTheNextCheck`.
