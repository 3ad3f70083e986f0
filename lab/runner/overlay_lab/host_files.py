"""Paths of one host's files inside the lab."""

from pathlib import Path

from .sandbox import WORK_DIRECTORY

CREDENTIALS_DIRECTORY = WORK_DIRECTORY / "credentials"


class HostFiles:
    def __init__(self, name: str) -> None:
        self.directory = WORK_DIRECTORY / "hosts" / name
        self.config = self.directory / "overlayd.toml"
        self.clock_offset = self.directory / "clock-offset"
        self.uplink_socket = self.directory / "uplink.sock"
        self.runtime_directory = self.directory / "run"
        self.event_socket = self.runtime_directory / "events.sock"
        self.credentials_directory = CREDENTIALS_DIRECTORY / "hosts" / name

    def get_port_socket(self, vm_name: str) -> Path:
        return self.runtime_directory / "ports" / f"{vm_name}.sock"
