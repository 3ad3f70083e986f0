"""Starts a whole Overlay fleet from a scenario file, injects faults and judges the run."""
