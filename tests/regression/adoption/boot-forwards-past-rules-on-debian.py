#!/usr/bin/env python3
"""Runs boot-forwards-past-rules.py on Debian's kernel, whose rules match a port's bridge."""

import importlib

from adoption_setup import AdoptionFleet
from debian_kernel import run_on_debian_kernel


def adopt_with_clsact(_, host):
    host.start_daemon()
    host.run_adopt("take-over", "--clsact")


run_on_debian_kernel()
AdoptionFleet.adopt_hosts = adopt_with_clsact
importlib.import_module("boot-forwards-past-rules")
