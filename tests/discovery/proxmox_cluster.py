"""The cluster file system of Proxmox VE, in the formats of pve-cluster's status.c."""

import json

from harness import Layout, wait_until

LAYOUT = Layout(port_name="tap{index}i0", firewall_port_name="fwpr{index}p0",
                has_libvirt_addresses=False)


def replace_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.with_name("new").write_text(text)
    path.with_name("new").rename(path)


class ProxmoxCluster:
    """Create it before the hosts' agents."""

    def __init__(self, fleet):
        self._fleet = fleet
        self._directory = fleet.directory / "pve"
        self._nodes = {}
        self._version = 0
        for host in fleet.hosts:
            mount_point = fleet.directory / f"pve-{host.name}"
            mount_point.mkdir()
            (mount_point / "local").symlink_to(f"nodes/{host.name}")
            for name in ("nodes", ".vmlist", ".version"):
                (mount_point / name).symlink_to(self._directory / name)
        self._write_list()

    def _write_list(self):
        self._version += 1
        ids = {guest_id: {"node": node, "type": "qemu", "version": self._version}
               for guest_id, node in self._nodes.items()}
        replace_file(self._directory / ".vmlist",
                     json.dumps({"version": self._version, "ids": ids}))
        replace_file(self._directory / ".version",
                     json.dumps({"starttime": 1, "vmlist": self._version}))

    def _get_path(self, guest):
        return self._directory / f"nodes/{self._nodes[guest.index]}/qemu-server/{guest.index}.conf"

    def write_guest(self, guest, is_locked=False):
        self._nodes.setdefault(guest.index, guest.host.name)
        lock = "lock: migrate\n" if is_locked else ""
        replace_file(self._get_path(guest),
                     f"#lock: migrate\n{lock}net0: virtio={guest.mac.upper()},bridge=vnet\n\n"
                     "[snapshot]\nnet0: virtio=BC:24:11:FF:FF:FF,bridge=vnet\nlock: migrate\n")
        self._write_list()

    def remove_guest(self, guest):
        self._get_path(guest).unlink()
        del self._nodes[guest.index]
        self._write_list()

    def migrate_guest(self, guest, host, on_resumed=lambda: None, waits_for_move=True):
        """Follows QemuMigrate.pm. With `waits_for_move`, copying the guest's memory lasts until
        the move is armed."""

        def move_configuration():
            if waits_for_move:
                wait_until(lambda: self._fleet.get_status()["moving_vms"], "the move is armed")
                self._fleet.run_overlayctl("wait")
            old_path = self._get_path(guest)
            self._nodes[guest.index] = host.name
            self._get_path(guest).parent.mkdir(parents=True, exist_ok=True)
            old_path.rename(self._get_path(guest))
            self._write_list()

        if waits_for_move:
            self._fleet.run_overlayctl("wait", "--moves")
        self.write_guest(guest, is_locked=True)
        guest.migrate_guest(host, move_configuration, on_resumed)
        self.write_guest(guest)
