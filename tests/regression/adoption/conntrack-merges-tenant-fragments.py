#!/usr/bin/env python3
"""Two tenants' equal IPv4 fragments must both arrive. tenant_fragments.py has the options."""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from tenant_fragments import check_isolation

run_scenario(check_isolation, AdoptionFleet)
