"""The implementation of bench/compare."""
