#!/usr/bin/env python3
"""On Debian's kernel, a tenant must not receive the payload of another tenant's IPv4 fragment.

tenant_fragments.py has the options.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from debian_kernel import run_on_debian_kernel
from tenant_fragments import check_isolation

run_on_debian_kernel()
run_scenario(
    lambda fleet, is_control: check_isolation(fleet, is_control, "--clsact"), AdoptionFleet
)
