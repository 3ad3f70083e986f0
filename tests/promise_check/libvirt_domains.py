"""The status files and hook calls by which libvirt shows its domains to a host's agent."""

import uuid

from fleet import get_libvirt_directory
from plan import get_port_name

MIGRATING_OUT_JOB = "<job type='none' async='migration out' phase='perform3' flags='0x1'/>"
MIGRATING_IN_JOB = "<job type='none' async='migration in' phase='prepare' flags='0x1'/>"


class Domain:
    """One hypervisor process of a VM. `port_number` selects the name of its TAP device."""

    def __init__(self, fleet, vm, host, port_number):
        self._fleet = fleet
        self._host = host
        self._path = get_libvirt_directory(host) / f"{vm.name}.xml"
        self._xml = f"""<domain type='kvm' id='{vm.index + 1}'>
  <name>{vm.name}</name>
  <uuid>{uuid.UUID(int=vm.index + 1)}</uuid>
  <devices>
    <interface type='bridge'>
      <mac address='{vm.mac.hex(":")}'/>
      <source bridge='br-{vm.network}'/>
      <target dev='{get_port_name(vm, port_number)}'/>
      <model type='virtio'/>
    </interface>
  </devices>
</domain>
"""

    def save_status(self, job=""):
        state = "state='paused' reason='migration'" if job == MIGRATING_IN_JOB else (
            "state='running' reason='migrated'")
        new_path = self._path.with_suffix(".xml.new")
        new_path.write_text(f"<domstatus {state} pid='1'>\n{job}\n{self._xml}</domstatus>\n")
        new_path.rename(self._path)

    def remove_status(self):
        self._path.unlink(missing_ok=True)

    async def start_incoming(self):
        """Returns the exit status and the output of the hook, whose failure cancels a migration."""
        status, output = await self._fleet.run_libvirt_hook(self._host, "start", self._xml)
        if status != 0:
            return status, output
        self.save_status(MIGRATING_IN_JOB)
        return await self._fleet.run_libvirt_hook(self._host, "started", self._xml)
