# Tag rules judge a shared address by the wrong VM, and pass every denied frame

Status: fixed. Severity 1. Found by an independent model tester of a whole cluster under load.

**How it showed:** Two VMs of one host list an address, and a rule denies the one with the higher `mac`. In VXLAN, all its frames from that address arrived.

**Cause:** The receiver took the first VM that lists the address on that host for the sender.

**Fix:** The frame's source address is an alias that names the VM. [gateway-tags-for-unknown-vm](gateway-tags-for-unknown-vm.md) has the design, its cost and what remains.

**Tests:** `tests/regression/record/k18-shared-address-tags.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.RulesJudgeTheSenderOfASharedAddress`, `Aliases.ALateTooBigSignalReachesTheSenderOfASharedAddress`.
