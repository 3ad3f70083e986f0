"""The faults and operations of a run. Every machine draws the same ones and acts on its hosts.

A fault is logged from before it is injected until after it is undone.
"""

import asyncio
import collections
import itertools
import random
import shutil
import signal

from edits import Editor
from fleet import (CONTROL_ADDRESSES, get_runtime_directory, list_stopped_threads,
                   read_timeslice_counts)
from moves import Migrator
from plan import CONTROLLER_NAMES, ETCD_NAMES, PATH_DELAYS_US
from rollout import Rollout

FIRST_FAULT_S = 3
# The protocol assumes that a reboot outlasts max_packet_lifetime.
MIN_REBOOT_S = 2.2
SMALL_MTU = 1500
DISK_SAMPLE_INTERVAL_S = 1
FAULT_NAMES = ("kill", "reboot", "pause", "handover", "partition", "dead_path", "filter", "mtu",
               "delay", "control", "agent", "flood", "stage", "move", "unmanaged_move", "edit")
HOST_FAULT_NAMES = ("kill", "kill", "reboot", "pause", "pause", "handover", "handover")
UNDERLAY_FAULT_NAMES = ("partition", "partition", "dead_path", "filter", "mtu", "delay")


class Faults:
    def __init__(self, fleet, call_recorder):
        self._fleet = fleet
        self._plan = fleet.plan
        self._machines = fleet.machines
        self._call_recorder = call_recorder
        self._get_time_ns = fleet.machines.get_time_ns
        self._enabled_names = fleet.options.faults
        self._duration_s = fleet.options.duration
        self._max_outage_s = fleet.options.max_outage
        self._host_locks = collections.defaultdict(asyncio.Lock)
        self._rule_numbers = itertools.count()
        self._rollout = Rollout(fleet)
        self._editor = Editor(fleet)
        self._migrator = Migrator(fleet, call_recorder)

    async def run(self, origin_ns):
        self._origin_ns = origin_ns
        await self._sleep_until(1)
        for host in self._fleet.old_build_hosts:
            await self._inject_host_fault("handover", host, 0)
        await self._machines.exchange("upgraded")
        async with asyncio.TaskGroup() as self._tasks:
            for index, track in enumerate([
                    self._run_host_faults, self._run_underlay_faults, self._run_control_faults,
                    self._run_floods, self._run_stage_changes, self._run_disk_samples,
                    self._run_agent_faults, self._run_edits, self._run_rule_edits]):
                self._tasks.create_task(track(random.Random(f"{self._plan.seed}/track{index}")))
            for index in range(2):
                self._tasks.create_task(self._run_moves(index, self._plan.vms[index::2]))
        await self._machines.exchange("faults-ended")
        if self._machines.is_leader:
            await self._fleet.run_overlayctl("wait", "--moves")
            await self._editor.read_final_inventory()

    def _get_elapsed_s(self):
        return (self._get_time_ns() - self._origin_ns) / 1e9

    async def _sleep_until(self, elapsed_s):
        await asyncio.sleep(elapsed_s - self._get_elapsed_s())

    async def _iterate_times(self, generator, min_gap_s, max_gap_s):
        elapsed_s = FIRST_FAULT_S + generator.uniform(0, min_gap_s)
        while elapsed_s < self._duration_s - 2:
            await self._sleep_until(elapsed_s)
            yield
            elapsed_s += generator.uniform(min_gap_s, max_gap_s)

    @staticmethod
    def _shuffle_forever(generator, names):
        while True:
            yield from generator.sample(names, len(names))

    async def _run_host_faults(self, generator):
        names = self._shuffle_forever(generator, HOST_FAULT_NAMES)
        async for _ in self._iterate_times(generator, 1, 4):
            self._start_host_fault(next(names), generator.choice(self._plan.hosts), generator)

    def _start_host_fault(self, name, host, generator, delay_s=0):
        duration_s = generator.uniform(0.05, self._max_outage_s)
        if name in self._enabled_names:
            self._tasks.create_task(self._inject_host_fault(name, host, duration_s, delay_s))

    async def _inject_host_fault(self, name, host, duration_s, delay_s=0):
        fleet = self._fleet
        if host not in fleet.hosts:
            return
        await asyncio.sleep(delay_s)
        if name == "reboot" and host in self._plan.kernel_hosts:
            name = "kill"  # A reboot would also end the host's bridges and guests.
        async with self._host_locks[host]:
            start_ns, keys = self._get_time_ns(), {}
            if name == "handover":
                await fleet.hand_over(host)
            elif name == "pause":
                drop_count = await fleet.count_receive_drops(host)
                start_ns = await self._pause_process(f"h{host}", duration_s)
                if fleet.get_uplink(host) == "af-xdp":
                    self._tasks.create_task(fleet.record_overflow_end(host))
                keys["has_overflowed"] = await fleet.count_receive_drops(host) > drop_count
            else:
                await fleet.kill_process(f"h{host}")
                if name == "reboot":
                    shutil.rmtree(get_runtime_directory(host))
                    get_runtime_directory(host).mkdir()
                await asyncio.sleep(MIN_REBOOT_S if name == "reboot" else duration_s / 2)
                keys["restart_ns"] = self._get_time_ns()
                await fleet.start_host(host)
            fleet.add_event(name, start_ns, host=host, **keys)

    async def _pause_process(self, name, duration_s):
        """Returns the last time at which no thread had stopped. It does so once the kernel has run
        each thread again, which can be 8 ms after SIGCONT."""
        process = self._fleet.processes[name]
        start_ns = poll_ns = self._get_time_ns()
        process.send_signal(signal.SIGSTOP)
        while process.pid not in (thread_ids := list_stopped_threads(process.pid)):
            if not thread_ids:
                start_ns = poll_ns
            await asyncio.sleep(0.001)
            poll_ns = self._get_time_ns()
        await asyncio.sleep(duration_s)
        timeslice_counts = read_timeslice_counts(process.pid)
        process.send_signal(signal.SIGCONT)
        while timeslice_counts.items() & read_timeslice_counts(process.pid).items():
            await asyncio.sleep(0.001)
        return start_ns

    async def _run_underlay_faults(self, generator):
        names = self._shuffle_forever(generator, UNDERLAY_FAULT_NAMES)
        async for _ in self._iterate_times(generator, 4.5, 6):
            host, *others = generator.sample(self._plan.hosts, len(self._plan.hosts) // 2 + 1)
            await self._start_underlay_fault(next(names), [host], others, generator)

    def _start_underlay_fault(self, name, sources, destinations, generator, delay_s=0):
        path = generator.randrange(len(PATH_DELAYS_US))
        match, effect, duration_s = {
            "partition": ({}, {"drop": True}, generator.uniform(0.2, self._max_outage_s)),
            "dead_path": ({"paths": [path]}, {"drop": True}, 4),
            "filter": ({"format": "geneve"}, {generator.choice(["drop", "reject"]): True}, 4),
            "mtu": (generator.choice([{}, {"paths": [path]}]),
                    {"mtu": SMALL_MTU, "icmp": generator.random() < 0.3}, 4),
            "delay": ({}, {"extra_delay_us": generator.randint(5_000, 40_000)}, 3)}[name]
        is_two_way = generator.random() < 0.6
        match |= {"sources": [f"h{host}" for host in sources], "both_directions": is_two_way,
                  "destinations": [f"h{host}" for host in destinations]}

        async def inject_fault():
            if name not in self._enabled_names:
                return
            await asyncio.sleep(delay_s)
            start_ns, rule_id = self._get_time_ns(), f"rule{next(self._rule_numbers)}"
            await self._fleet.send_fabric_command(
                "set_rule", rule={"id": rule_id, "match": match, "effect": effect})
            await asyncio.sleep(duration_s)
            reply = await self._fleet.send_fabric_command("remove_rule", id=rule_id)
            # A machine's fabric applies a rule to the packets that its own hosts send.
            pairs = list(itertools.product(sources, destinations))
            pairs += [pair[::-1] for pair in pairs if is_two_way]
            if pairs := [pair for pair in pairs if pair[0] in self._fleet.hosts]:
                self._fleet.add_event(name, start_ns, pairs=pairs, paths=match.get("paths"),
                                      packet_count=reply["packet_count"], **effect)

        return self._tasks.create_task(inject_fault())

    async def _run_control_faults(self, generator):
        if "control" not in self._enabled_names or not self._machines.is_leader:
            return
        groups = self._shuffle_forever(generator, [
            (CONTROLLER_NAMES, 2), (CONTROLLER_NAMES, 1), (ETCD_NAMES, 1), (ETCD_NAMES, 2),
            (ETCD_NAMES, 3), ([f"h{host}" for host in self._fleet.hosts], 1)])
        async for _ in self._iterate_times(generator, 5, 9):
            names, duration_s = generator.sample(*next(groups)), generator.uniform(1, 3)
            start_ns, action = self._get_time_ns(), generator.choice(["kill", "pause", "cut"])
            if names[0] not in CONTROL_ADDRESSES:
                action = "cut"
                await self._cut_off(names, CONTROLLER_NAMES, duration_s)
            elif action == "cut":
                await self._cut_off(names, [*CONTROL_ADDRESSES, *(
                    f"h{host}" for host in self._plan.hosts)], duration_s)
            elif action == "pause":
                await asyncio.gather(*(self._pause_process(name, duration_s) for name in names))
            else:
                await asyncio.gather(*map(self._fleet.kill_process, names))
                await asyncio.sleep(duration_s)
                await asyncio.gather(*map(self._fleet.start_control_node, names))
            self._fleet.add_event("control", start_ns, names=names, action=action)

    async def _cut_off(self, names, other_names, duration_s):
        await self._fleet.send_fabric_command("set_rule", rule={
            "id": "control", "effect": {"drop": True},
            "match": {"sources": names, "destinations": other_names, "both_directions": True}})
        await asyncio.sleep(duration_s)
        await self._fleet.send_fabric_command("remove_rule", id="control")

    async def _run_agent_faults(self, generator):
        if "agent" not in self._enabled_names or not self._plan.kernel_hosts:
            return
        async for _ in self._iterate_times(generator, 6, 12):
            host, action = generator.choice(self._plan.kernel_hosts), generator.choice(
                ["kill", "pause"])
            start_ns, duration_s = self._get_time_ns(), generator.uniform(0.1, self._max_outage_s)
            if action == "pause":
                await self._pause_process(f"agent{host}", duration_s)
            else:
                await self._fleet.kill_process(f"agent{host}")
                await asyncio.sleep(duration_s)
                await self._fleet.start_agent(host)
            self._fleet.add_event("agent", start_ns, host=host, action=action)

    async def _run_edits(self, generator):
        if "edit" in self._enabled_names and self._machines.is_leader:
            while self._get_elapsed_s() < self._duration_s:
                await self._editor.edit_inventory(generator)
                await asyncio.sleep(generator.uniform(0, 0.5))

    async def _run_rule_edits(self, generator):
        if "edit" in self._enabled_names and self._machines.is_leader:
            while self._get_elapsed_s() < self._duration_s - 3:
                await self._editor.toggle_rule()
                await asyncio.sleep(generator.uniform(1, 3))

    async def _run_floods(self, generator):
        flooders = self._shuffle_forever(generator, self._plan.flooders)
        async for _ in self._iterate_times(generator, 8, 14):
            vm = next(flooders)
            if "flood" in self._enabled_names and vm.host in self._fleet.hosts:
                start_ns = self._get_time_ns()
                await self._call_recorder("set_flooding", vm.index, True)
                await asyncio.sleep(3)
                await self._call_recorder("set_flooding", vm.index, False)
                self._fleet.add_event("flood", start_ns, host=vm.host,
                                      sink_host=self._plan.flooders[0].host)

    async def _run_stage_changes(self, generator):
        if "stage" not in self._enabled_names or not self._machines.is_leader:
            return
        await self._sleep_until(FIRST_FAULT_S)
        for run_step in self._rollout.iterate_steps(generator):
            if self._get_elapsed_s() > self._duration_s - 8:
                return
            await run_step()
            await asyncio.sleep(generator.uniform(1.5, 5))

    async def _run_disk_samples(self, _):
        while self._get_elapsed_s() < self._duration_s:
            for host in self._fleet.hosts:
                start_ns = self._get_time_ns()
                assignment = await self._fleet.read_saved_assignment(host)
                self._fleet.add_event("disk", start_ns, host=host, stage=assignment["stage"],
                                      epoch=assignment["epoch"])
            await asyncio.sleep(DISK_SAMPLE_INTERVAL_S)

    async def _run_moves(self, track_index, vms):
        if "move" not in self._enabled_names:
            return
        generator = random.Random(f"{self._plan.seed}/moves{track_index}")
        hosts = {vm.index: vm.host for vm in vms}
        vm = vms[0]
        await self._sleep_until(FIRST_FAULT_S)
        for number in itertools.count():
            vm = vm if generator.random() < 0.25 else generator.choice(vms)
            old_host = hosts[vm.index]
            machine_index = self._plan.get_machine_index(old_host)
            if not (candidates := self._list_new_hosts(old_host)):
                if self._get_elapsed_s() > self._duration_s:
                    return
                await asyncio.sleep(0.1)
                continue
            new_host = generator.choice(candidates)
            is_announced = old_host not in self._plan.kernel_hosts or (
                generator.random() < 0.5 and {old_host, new_host} <= self._rollout.adopted_hosts)
            key = f"move/{track_index}/{number}"
            with self._rollout.postpone_hand_back(old_host, new_host):
                start_ns = await self._machines.share_result(
                    f"{key}/armed", 0, lambda: self._arm_move(vm, new_host, is_announced))
                if start_ns is None:
                    return
                self._start_move_fault(old_host, new_host, generator)
                downtime_s = generator.choice([0, 0.02, 0.1, 0.3])
                if await self._machines.share_result(
                        f"{key}/arrived", machine_index, lambda: self._migrator.migrate_guest(
                            vm, old_host, new_host, downtime_s, start_ns, is_announced)):
                    hosts[vm.index] = new_host
            await asyncio.sleep(generator.uniform(0.2, 4))

    def _list_new_hosts(self, old_host):
        """A VM moves among the hosts that have its kind of port and its recorder."""
        plan = self._plan
        if old_host not in plan.kernel_hosts:
            hosts = [host for host in plan.vhost_hosts
                     if plan.get_machine_index(host) == plan.get_machine_index(old_host)]
        elif "unmanaged_move" in self._enabled_names:
            hosts = plan.kernel_hosts
        else:
            hosts = self._rollout.adopted_hosts
        return sorted(set(hosts) - {old_host}) if old_host in hosts else []

    async def _arm_move(self, vm, new_host, is_announced):
        """Returns the time at which the move began, or None at the end of the run."""
        if self._get_elapsed_s() > self._duration_s - 3:
            return None
        start_ns = self._get_time_ns()
        if is_announced:
            await self._migrator.announce_move(vm, new_host)
        return start_ns

    def _start_move_fault(self, old_host, new_host, generator):
        """One move in three meets a fault of one of its hosts, of their path or of a third host."""
        if generator.random() > 1 / 3:
            return
        delay_s = generator.uniform(0, 0.2)
        name = generator.choice(["kill", "pause", "handover", "partition"])
        other_host = generator.choice([host for host in self._plan.hosts
                                       if host not in (old_host, new_host)])
        first, second = generator.sample([old_host, new_host, other_host], 2)
        if name == "partition":
            self._start_underlay_fault(name, [first], [second], generator, delay_s)
        else:
            self._start_host_fault(name, first, generator, delay_s)
