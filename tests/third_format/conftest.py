import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / name) for name in ["control", "daemon"]]


def pytest_configure(config):
    from control_environment import prepare_environment
    config.add_cleanup(prepare_environment().cleanup)
