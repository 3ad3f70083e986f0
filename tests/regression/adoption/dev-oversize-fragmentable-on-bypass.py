#!/usr/bin/env python3
"""Runs dev-oversize-fragmentable.py without the bridge's filter, so that frames bypass it."""

import functools
import importlib

from adoption_setup import AdoptionFleet
from harness import run_scenario

check_delivery = importlib.import_module("dev-oversize-fragmentable").check_delivery
run_scenario(functools.partial(check_delivery, has_filter=False), AdoptionFleet)
