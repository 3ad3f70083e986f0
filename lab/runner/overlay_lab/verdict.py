"""Merges all machines' results, has overlay-check judge them, and writes the report."""

import base64
import dataclasses
import json
import operator
import os
import zlib
from pathlib import Path

from .errors import LabError
from .json_socket import JsonObject
from .lab import Lab
from .measures import summarize_values
from .phases import format_phases, summarize_phases
from .processes import describe_exit, run_command
from .scenario import Scenario
from .schema import Expectations

CHECK_PASSED, CHECK_VIOLATION, CHECK_VOID = 0, 1, 3
MIN_NAMED_DELAY_MS = 500


async def _collect_files(lab: Lab, kind: str, paths: list[Path]) -> list[Path]:
    """Returns the files of all machines on the leader, which chooses their names."""
    environment = lab.environment
    own_paths = [] if environment.machines.is_leader else paths
    contents = [base64.b64encode(zlib.compress(path.read_bytes(), 1)).decode()
                for path in own_paths]
    all_paths = list(paths)
    for machine_index, files in enumerate(await environment.machines.collect(kind, contents)):
        for file_index, content in enumerate(files):
            path = environment.output_directory / f"machine{machine_index}-{kind}{file_index}"
            path.write_bytes(zlib.decompress(base64.b64decode(content)))
            all_paths.append(path)
    return all_paths


async def judge_run(lab: Lab, scenario: Scenario, fabric_summary: JsonObject,
                    final_stage: str | None, failure: str | None) -> JsonObject | None:
    """Prints the verdict and returns the report, on the leader only."""
    environment = lab.environment
    offset_ns, error_ns = await environment.machines.measure_clock_offset(
        f"final-clock/{environment.machines.index}")
    guest_paths = await _collect_files(lab, "guests", lab.traffic.result_paths)
    wire_paths = await _collect_files(lab, "wire", lab.fabric.list_wire_records())
    results = await environment.machines.collect("results", {
        "history": environment.history, "fabric": fabric_summary, "cpu_count": os.cpu_count(),
        "measures": dataclasses.asdict(lab.measures), "hosts": len(lab.hosts),
        "phases": lab.phases.export_phases(list(lab.hosts)),
        "skipped_frames": lab.measures.skipped_frames,
        "clock_error_us": max(error_ns, environment.clock_error_ns) / 1000,
        "clock_drift_us": (offset_ns - environment.clock_offset_ns) / 1000})
    if not environment.machines.is_leader:
        return None
    history_path = environment.output_directory / "history.jsonl"
    history = sorted((record for result in results for record in result["history"]),
                     key=operator.itemgetter("time_ns"))
    history_path.write_text("".join(json.dumps(record) + "\n" for record in history))
    report_path = environment.output_directory / "report.json"
    overflow = sum(result["fabric"]["counters"]["overflow"] for result in results)
    link_delay_us = max(result["fabric"]["counters"]["link_delay_us"]["max"] for result in results)
    description: JsonObject = _describe_run(lab, scenario, results) | {"final_stage": final_stage}
    report_path.write_text(json.dumps(description, indent=2) + "\n")
    if environment.options.is_profiled:
        print(format_phases(description["measures"]["phases"]), flush=True)
    check = await run_command([
        environment.get_program("overlay-check"), "--plan", lab.traffic.plan_path,
        "--history", history_path, "--report", report_path, "--fabric-overflow", str(overflow),
        "--link-delay-us", str(round(link_delay_us)),
        "--guests", *guest_paths, "--wire", *wire_paths])
    if check.exit_code not in (CHECK_PASSED, CHECK_VIOLATION, CHECK_VOID):
        raise LabError(f"overlay-check {describe_exit(check.exit_code)}: {check.stderr.strip()}")
    report: JsonObject = json.loads(report_path.read_text())
    report |= description
    failures = [failure] if failure else _list_unmet_expectations(scenario.table.expect, report)
    report["failures"] = failures
    report["result"] = ("failed" if failures or check.exit_code == CHECK_VIOLATION
                        else "void" if check.exit_code == CHECK_VOID else "passed")
    report_path.write_text(json.dumps(report, indent=2) + "\n")
    print(f"\n{check.stdout}{check.stderr}{_format_measures(report['measures'])}")
    if report["void_reasons"]:
        for address, machine in zip(environment.machines.addresses, report["machines"]):
            if machine["overloads"]:
                print(f"void on {address}: {', '.join(machine['overloads'])}")
    return report


def list_overloads(result: JsonObject) -> list[str]:
    """Returns what one machine can have contributed to a void run."""
    counters = result["fabric"]["counters"]
    stall_ms = max((delay_ns for record in result["history"] if record["type"] == "scheduling_delay"
                    for *_, delay_ns in record["samples"]), default=0) // 1_000_000
    link_delay_ms = round(counters["link_delay_us"]["max"] / 1000)
    return [text for is_present, text in (
        (counters["overflow"], f"{counters['overflow']} packets overflowed its fabric"),
        (result["skipped_frames"], f"its guests did not send {result['skipped_frames']} frames"),
        (stall_ms >= MIN_NAMED_DELAY_MS, f"a thread waited {stall_ms} ms for a CPU"),
        (link_delay_ms >= MIN_NAMED_DELAY_MS, f"a packet reached it {link_delay_ms} ms late"))
        if is_present]


def _describe_run(lab: Lab, scenario: Scenario, results: list[JsonObject]) -> JsonObject:
    fleet = scenario.fleet
    measures: JsonObject = {"cold_start_s": round(lab.measures.cold_start_s, 2)}
    for key in ("private_memory_mb", "idle_cpu_percent", "load_cpu_percent", "active_peers"):
        measures[key] = summarize_values(
            [value for result in results for value in result["measures"][key]])
    counters = [result["fabric"]["counters"] for result in results]
    tenant_count = sum(sum(item["frames_by_format"].values()) for item in counters)
    control_count = sum(item["control_packets"] for item in counters)
    measures["control_packet_percent"] = (round(100 * control_count / tenant_count, 2)
                                          if tenant_count else None)
    measures["operator_commands"] = lab.measures.operator_commands
    measures["churn"] = lab.measures.churn
    measures["phases"] = summarize_phases([result["phases"] for result in results])
    return {
        "scenario": scenario.name, "seed": lab.environment.options.seed,
        "hosts": len(fleet.hosts), "vms": len(fleet.vms), "networks": len(fleet.networks),
        "uplink": fleet.table.uplink, "workers": fleet.table.workers, "measures": measures,
        "machines": [{"cpu_percent": result["measures"]["other_cpu_percent"],
                      "overloads": list_overloads(result),
                      **{key: value for key, value in result.items()
                         if key not in ("history", "measures", "phases")}}
                     for result in results]}


def _list_unmet_expectations(expect: Expectations, report: JsonObject) -> list[str]:
    unmet = [f"no {name} frame crossed the fabric" for name in expect.formats
             if report["frames_by_format"][name] == 0]
    if expect.final_stage not in (None, report["final_stage"]):
        unmet.append(f"the final stage is {report['final_stage']}, expected {expect.final_stage}")
    if expect.too_big_signals and report["too_big_signals"] == 0:
        unmet.append("no too-big signal was received")
    if expect.ecn_changes and report["ecn_changes"] == 0:
        unmet.append("no frame arrived with a changed ECN field")
    if expect.max_excused_loss is not None and report["excused_loss"] > expect.max_excused_loss:
        unmet.append(f"excused_loss is {report['excused_loss']}, expected at most "
                     f"{expect.max_excused_loss}")
    delay_ms = report["fault_free_delay_ms"]
    if delay_ms > expect.max_fault_free_delay_ms and not report["void_reasons"]:
        unmet.append(f"fault_free_delay_ms is {delay_ms}, expected at most "
                     f"{expect.max_fault_free_delay_ms:g}: {report['fault_free_delay_details'][0]}")
    return unmet


def _format_measures(measures: JsonObject) -> str:
    parts = [f"cold start {measures['cold_start_s']} s"]
    if measures["control_packet_percent"] is not None:
        parts.append(f"control packets {measures['control_packet_percent']}% of tenant packets")
    for key, label, unit in (("private_memory_mb", "memory", " MB"),
                             ("idle_cpu_percent", "idle CPU", "%"),
                             ("load_cpu_percent", "CPU", "%")):
        if value := measures[key]:
            parts.append(f"{label} per host {value['mean']:.3g}{unit} (max {value['max']:.3g})")
    return "Costs: " + ", ".join(parts)
