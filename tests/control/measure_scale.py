#!/usr/bin/python3
"""Measures three controllers and one etcd member with mock hosts, and prints a JSON line a phase.

Each host has 60 VMs and 30 networks, and one network of up to 10,000 VMs spans the fleet. Run as
root. 5,000 hosts need about 9 GB of memory.
"""
import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from control_environment import BIN_DIRECTORY, prepare_environment

FLEET_PROCESS_COUNT = 3
PHASES = ["changes", "stage", "burst", "reconnect", "rollback", "reads", "rules"]
COUNTERS = ["snapshot_count", "resumption_count", "message_count", "received_size", "echo_count"]


def read_cpu_s(pid):
    """Includes the threads that have exited."""
    return time.clock_gettime(((~pid) << 3) | 2)


def read_run_queue_s(pid):
    """Returns how long the running threads of `pid` have waited for a CPU."""
    total_ns = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            total_ns += int((task / "schedstat").read_text().split()[1])
    return total_ns / 1e9


def read_peak_mb(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


def find_metric(text, name):
    return next(float(line.split()[1]) for line in text.splitlines() if line.startswith(name + " "))


def summarize_times(times_s, start_s):
    """Returns the delay until half, 90% and all of `times_s`."""
    times_s = sorted(times_s)
    return [round(times_s[(len(times_s) - 1) * percent // 100] - start_s, 2)
            for percent in (50, 90, 100)]


class Measurement:
    def __init__(self, cluster, host_count, network_count, absent_options):
        self.absent_options = absent_options
        self.cluster = cluster
        self.fleets = []
        self.host_count = host_count
        self.network_count = network_count

    def read_totals(self, key):
        return [fleet.get_totals()[key] for fleet in self.fleets]

    def read_counters(self):
        totals = [fleet.get_totals() for fleet in self.fleets]
        pids = [controller.process.pid for controller in self.cluster.controllers]
        etcd = self.cluster.members[0]
        with urllib.request.urlopen(f"http://{etcd.endpoint}/metrics") as page:
            metrics = page.read().decode()
        return {"wall_s": time.monotonic(), "controller_cpu_s": sum(map(read_cpu_s, pids)),
                "controller_run_queue_s": sum(map(read_run_queue_s, pids)),
                "etcd_cpu_s": read_cpu_s(etcd.process.pid),
                "etcd_fsync_s": find_metric(metrics, "etcd_disk_wal_fsync_duration_seconds_sum"),
                "mock_cpu_s": sum(read_cpu_s(fleet.pid) for fleet in self.fleets),
                "client_cpu_s": sum(os.times()[2:4]),
                **{key: sum(total[key] for total in totals) for key in COUNTERS}}

    @contextlib.contextmanager
    def measure_phase(self, label):
        before = self.read_counters()
        values = {}
        yield values
        changes = {key: round(value - before[key], 2)
                   for key, value in self.read_counters().items()}
        peak_mb = max(read_peak_mb(each.process.pid) for each in self.cluster.controllers)
        print(json.dumps({"phase": label, **values, **changes, "controller_peak_mb": peak_mb}),
              flush=True)

    @contextlib.contextmanager
    def run_changes(self, values, *options):
        command = self.cluster.make_ctl_command(
            "--hosts", self.host_count, "--networks", self.network_count - 1,
            "--spanning-interval", 25, *options, *self.absent_options)
        command["args"][0] = BIN_DIRECTORY / "../tests/bin/change_load"
        with subprocess.Popen(**command, stdout=subprocess.PIPE) as process:
            yield
            values.update(json.loads(process.communicate()[0] or "{}"))

    def wait_for_joins(self, start_s):
        while min(times_s := sum(self.read_totals("join_times_s"), [])) < start_s:
            time.sleep(0.5)
        return summarize_times(times_s, start_s)

    def change_stage(self, values, *arguments):
        start_s = time.monotonic()
        self.cluster.run_ctl(*arguments, "--wait", "--timeout", 170, *self.absent_options)
        values.update(confirmed_s=round(time.monotonic() - start_s, 2), assigned_s=summarize_times(
            sum(self.read_totals("stage_times_s"), []), start_s))

    def measure_changes(self):
        with self.measure_phase("200 changes/s") as values:
            with self.run_changes(values, "--rate", 200, "--duration", 8):
                pass

    def measure_stage(self):
        with self.measure_phase("200 changes/s and a stage change") as values:
            with self.run_changes(values, "--rate", 200, "--duration", 10):
                time.sleep(3)
                self.change_stage(values, "stage", "switched", "--all", "--accept-mtu-reduction")

    def measure_burst(self):
        with self.measure_phase("2,000 new VMs") as values:
            with self.run_changes(values, "--burst", 2000, "--clients", 256):
                pass

    def measure_reconnect(self):
        """Every connection is reset while the controllers go on with 50 changes a second."""
        with self.measure_phase("all hosts reconnect") as values:
            with self.run_changes(values, "--rate", 50, "--duration", 15, "--clients", 64,
                                  *["--skip-absent"] * (not self.absent_options)):
                time.sleep(2)
                start_s = time.monotonic()
                for fleet in self.fleets:
                    fleet.close_streams()
                values["joined_s"] = self.wait_for_joins(start_s)

    def measure_rollback(self):
        for arguments in [("stage", "contracted", "--all", "--accept-mtu-reduction"),
                          ("rollback", "switched"), ("rollback", "legacy")]:
            with self.measure_phase(" ".join(arguments[:2])) as values:
                self.change_stage(values, *arguments)

    def change_rules(self, values):
        """Times overlayctl, from its start until every host has applied the change."""
        times_ms = []
        for port in range(2000, 2010):
            for verb in ("add", "remove"):
                start_s = time.monotonic()
                self.cluster.run_ctl("rule", verb, "n0", "allow", "--from", 1, "--protocol", "udp",
                                     "--ports", port, "--wait", *self.absent_options)
                times_ms.append(round(1000 * (time.monotonic() - start_s)))
        values.update(median_ms=sorted(times_ms)[len(times_ms) // 2], max_ms=max(times_ms))

    def measure_rules(self):
        """Adds and removes the 256th rule of the spanning network."""
        self.cluster.run_ctl(
            "network", "set", "n0", "--stateful", "true", "--default", "deny", "--wait",
            *(f"--rule=allow:{index}:{index + 1}:tcp:{1000 + index}" for index in range(255)),
            *self.absent_options)
        with self.measure_phase("20 rule changes") as values:
            self.change_rules(values)
        with self.measure_phase("20 rule changes and 200 changes/s") as values:
            with self.run_changes({}, "--rate", 200, "--duration", 10):
                self.change_rules(values)
        with self.measure_phase("rule list") as values:
            values["silent_host_count"] = len(
                self.cluster.read_json("rule", "list", "n0")["silent_hosts"])

    def measure_reads(self):
        with self.measure_phase("dashboard") as values:
            values["size"] = len(self.cluster.fetch_page("/api/dashboard"))
        for arguments in [("status",), ("rollout", "plan"), ("export",)]:
            with self.measure_phase(" ".join(arguments)) as values:
                result = subprocess.run(**self.cluster.make_ctl_command(*arguments),
                                        capture_output=True)
                values.update(status=result.returncode, size=len(result.stdout))


def measure_fleet(cluster, options):
    from large_fleet import MockFleet, make_large_inventory

    network_count = 30 * options.hosts
    path = cluster.write_inventory(make_large_inventory(
        options.hosts, options.vms or 60 * options.hosts, network_count,
        min(2 * options.hosts, 10_000)))
    cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
    absent_options = ["--skip-absent"] * options.one_replica
    measurement = Measurement(cluster, options.hosts, network_count, absent_options)
    with measurement.measure_phase("apply"):
        cluster.run_ctl("apply", path)
    with contextlib.ExitStack() as stack:
        with measurement.measure_phase("first join") as values:
            start_s = time.monotonic()
            measurement.fleets = [
                stack.enter_context(MockFleet(
                    cluster, path, "--first", str(index), "--stride", str(FLEET_PROCESS_COUNT),
                    "--active-peers", "100", *["--telemetry"] * options.telemetry))
                for index in range(len(cluster.controllers))]
            values["joined_s"] = measurement.wait_for_joins(start_s)
            if not options.one_replica:
                cluster.run_ctl("wait", "--timeout", 170)
        for phase in options.phases:
            getattr(measurement, f"measure_{phase}")()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=5000)
    parser.add_argument("--vms", type=int)
    parser.add_argument("--telemetry", action="store_true",
                        help="each host reports 100 active peers every second")
    parser.add_argument("--one-replica", action="store_true",
                        help="run one controller and its third of the hosts, which fits four CPUs; "
                        "the absent hosts rule out the phase rollback")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    options = parser.parse_args()
    with prepare_environment(), tempfile.TemporaryDirectory(prefix="overlay-control-") as directory:
        from mock_cluster import Cluster
        cluster = Cluster(Path(directory))
        replica_count = 1 if options.one_replica else FLEET_PROCESS_COUNT
        try:
            measure_fleet(cluster.start(member_count=1, controller_count=replica_count), options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
