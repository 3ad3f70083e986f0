#!/usr/bin/python3
"""Times the control plane with mock hosts, three controllers and three etcd members.

Run as root: tests/control/measure_control.py [HOST_COUNT]
"""
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from control_environment import prepare_environment

REPEAT_COUNT = 3
VM_SAMPLE_COUNT = 200


def measure_time(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def print_times(label, times):
    print(f"{label}: " + ", ".join(f"{value:.2f}" for value in times) + " s", flush=True)


def read_cpu_time(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_new_vms(cluster, network, first_number):
    """Times MakeChange and Wait on one open connection, which excludes overlayctl's start-up."""
    from mock_host import open_channel
    from schema import operator_api_pb2 as api

    def call_method(name, request, response_type):
        return response_type.FromString(channel.unary_unary(
            f"/overlay.schema.v1.OperatorApi/{name}")(request.SerializeToString()))

    def add_vm(number):
        vm = {"name": f"new-{number}", "mac": 0x060000000000 + number, "guest_mtu": 1500}
        change = call_method("MakeChange", api.ChangeRequest(edit={"add": {"vms": [
            {"vm": vm, "network": network, "host": f"h{number % 50:04}"}]}}), api.ChangeResponse)
        assert call_method("Wait", api.WaitRequest(
            hosts=change.affected_hosts, revision=change.revision, timeout_ms=5000),
            api.WaitResponse).is_done

    with open_channel(cluster.controllers[0].endpoint, cluster.credentials / "operator") as channel:
        call_method("GetStatus", api.StatusRequest(), api.FleetStatus)
        times = sorted(1000 * measure_time(add_vm, first_number + index)
                       for index in range(VM_SAMPLE_COUNT))
    print(f"new VM in {network} applied by all members: median {statistics.median(times):.0f}, "
          f"p99 {times[len(times) * 99 // 100 - 1]:.0f}, max {times[-1]:.0f} ms", flush=True)


def measure_fleet(cluster, host_count):
    from harness import wait_until
    from large_fleet import MockFleet, make_large_inventory

    def restart_controllers():
        expected_count = fleet.get_totals()["snapshot_count"] + host_count
        for controller in cluster.controllers:
            controller.kill()
        for controller in cluster.controllers:
            controller.start()
        wait_until(lambda: fleet.get_totals()["snapshot_count"] >= expected_count)

    inventory = make_large_inventory(host_count)
    path = cluster.write_inventory(inventory)
    print_times("credentials", [measure_time(
        cluster.run_ctl, "credentials", cluster.credentials, "--inventory", path)])
    print_times("first apply", [measure_time(cluster.run_ctl, "apply", path)])
    with MockFleet(cluster, path, "--telemetry") as fleet:
        cluster.run_ctl("wait")
        print(f"snapshot: {fleet.get_totals()['received_size'] // host_count} bytes for each host")
        times = {}
        for _ in range(REPEAT_COUNT):
            for command in ["stage expanded --all", "stage switched --all", "rollback expanded",
                            "rollback legacy", "stage contracted --all", "stage legacy --all"]:
                times.setdefault(command, []).append(
                    measure_time(cluster.run_ctl, *command.split(), "--wait"))
        for command, values in times.items():
            print_times(command, values)
        measure_new_vms(cluster, "n100", 0)
        measure_new_vms(cluster, "n0", VM_SAMPLE_COUNT)

        times = []
        for index in range(REPEAT_COUNT):
            for vm in inventory["vms"]:
                vm["mtu"] = 1400 + index
            times.append(measure_time(cluster.run_ctl, "apply", cluster.write_inventory(inventory),
                                      "--wait"))
        print_times("apply --wait that rewrites every VM", times)
        print_times("all controllers killed until every host has a snapshot",
                    [measure_time(restart_controllers) for _ in range(REPEAT_COUNT)])
        time.sleep(6)
        services = cluster.controllers + cluster.members
        before = [read_cpu_time(service.process) for service in services]
        time.sleep(5)
        print("steady % of a core, controllers and etcd members:",
              [round((read_cpu_time(service.process) - start) * 20)
               for service, start in zip(services, before)])
        print("controller resident MB:", [
            int(Path(f"/proc/{controller.process.pid}/statm").read_text().split()[1]) // 256
            for controller in cluster.controllers])


def main():
    with prepare_environment(), tempfile.TemporaryDirectory(prefix="overlay-control-") as directory:
        from mock_cluster import Cluster
        cluster = Cluster(Path(directory))
        try:
            measure_fleet(cluster.start(member_count=3, controller_count=3),
                          int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
