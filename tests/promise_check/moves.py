"""Live migrations, which the operator announces or the hosts' agents discover."""

import asyncio
import itertools

from libvirt_domains import MIGRATING_OUT_JOB, Domain

MEMORY_COPY_S = 0.1
# The old hypervisor process exits this long after the guest has started on the new host.
OLD_PORT_LIFETIME_S = 0.3


class Migrator:
    def __init__(self, fleet, call_recorder):
        self._fleet = fleet
        self._call_recorder = call_recorder
        self._get_time_ns = fleet.machines.get_time_ns
        self._domains = {vm.index: Domain(fleet, vm, vm.host, 0) for vm in fleet.plan.vms
                         if vm.host in fleet.plan.kernel_hosts}
        self._port_numbers = itertools.count(1)
        for domain in self._domains.values():
            domain.save_status()

    async def announce_move(self, vm, new_host):
        await self._fleet.run_overlayctl("vm", "move", vm.name, f"h{new_host}", "--wait",
                                         "--accept-mtu-reduction")

    async def migrate_guest(self, vm, old_host, new_host, downtime_s, start_ns, is_announced):
        """Returns whether the guest runs on `new_host`."""
        async def switch_over():
            await asyncio.sleep(MEMORY_COPY_S)
            stop_ns = await self._call_recorder("migrate", vm.index, new_host, downtime_s)
            self._fleet.add_event("move", start_ns, vm=vm.index, old_host=old_host,
                                  new_host=new_host, stop_ns=stop_ns, is_announced=is_announced)

        if vm.index not in self._domains:
            await switch_over()
            return True
        port_number = next(self._port_numbers)
        old_domain, new_domain = self._domains[vm.index], Domain(self._fleet, vm, new_host,
                                                                 port_number)
        old_domain.save_status(MIGRATING_OUT_JOB)
        await self._call_recorder("create_other_port", vm.index, new_host, port_number)
        status, output = await new_domain.start_incoming()
        if status == 0:
            await switch_over()
            self._domains[vm.index] = new_domain
            new_domain.save_status()
            await asyncio.sleep(OLD_PORT_LIFETIME_S)
        await self._call_recorder("close_other_port", vm.index)
        (old_domain if status == 0 else new_domain).remove_status()
        if status != 0:
            old_domain.save_status()
            self._fleet.add_event("refusal", start_ns, message=f"the libvirt hook of h{new_host} "
                                  f"exited with {status} for {vm.name}: {output}")
            if is_announced:
                await self._fleet.run_overlayctl("vm", "move", vm.name, f"h{old_host}", "--force")
            self._fleet.add_event("cancelled_move", start_ns, vm=vm.index, new_host=new_host)
        return status == 0
