# Ipsec default block bypassed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A host fails closed with `ip xfrm policy setdefault out block`, and the policies for an unmanaged peer are deleted. 99 of 100 tenant datagrams leave in clear text. The script's policies have no transform, and the inbound block holds.

**Likely cause:** `src/io/ipsec_policies.cc:112` considers only listed policies, and nothing sends `XFRM_MSG_GETDEFAULT`. Read.

**Test:** `tests/regression/public_reports/ipsec-default-block-bypassed.py`.
