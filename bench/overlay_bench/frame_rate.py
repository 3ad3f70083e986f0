"""Measures one switch with bench-generator."""

import asyncio
import itertools
import json
from collections.abc import Mapping, Sequence
from pathlib import Path

from overlay_lab.errors import LabError

from .cases import Setup
from .kernel_switch import start_kernel_vxlan
from .overlay_switch import OverlayFleet, read_counters, start_overlayd
from .ovs_switch import start_ovs
from .trial import Attachments, Measurement, Trial
from .vpp_switch import start_vpp

FORMAT_SHARE_TOLERANCE = 0.02
# The workload "delay" offers this share of the rate that the same switch has just reached.
DELAY_LOAD_SHARE = 0.7
SWITCH_INTERVAL_S = 0.1


async def _start_copy_limit(trial: Trial) -> Attachments:
    paths = [trial.directory / f"port{index}" for index in range(1 + trial.setup.vm_count)]
    await trial.start_tool("copy-limit", [
        "taskset", "--cpu-list", str(trial.switch_cpus[0]),
        trial.get_program("bench-copy-limit"), *paths])
    uplink, *guests = (f"vhost-user:{path}" for path in paths)
    return Attachments(guests, [uplink])


SWITCH_STARTERS = {"overlayd": start_overlayd, "ovs": start_ovs, "kernel": start_kernel_vxlan,
                   "vpp": start_vpp, "copy-limit": _start_copy_limit}


def _list_generator_arguments(trial: Trial, attachments: Attachments) -> list[str | Path]:
    setup, settings = trial.setup, trial.settings
    uses_nearest_cpus = setup.uses_nearest_cpus and settings.uses_nearest_cpus
    options: dict[str, Sequence[object]] = {
        "--guests": attachments.guests, "--uplinks": attachments.uplinks,
        "--cpus": trial.generator_cpus, "--sizes": setup.frame_sizes,
        "--switch-cpu": trial.switch_cpus if uses_nearest_cpus else [],
        "--host-pids": [process.pid for process in trial.processes
                        if not setup.offered_fps or process.name == "host"],
        "--fps": [setup.offered_fps] if setup.offered_fps else [],
        "--guest-threads": [setup.guest_thread_count], "--peers": [setup.peer_count],
        "--window": [settings.window * setup.worker_count], "--seed": [trial.seed],
        "--seconds": [settings.seconds],
        "--warm-up-seconds": [max(settings.seconds / 3, setup.min_warm_up_s)]}
    return [trial.get_program("bench-generator"), *attachments.options,
            *(["--hugepages"] if settings.uses_hugepages else []),
            *(["--only-geneve-peers"] if setup.has_only_geneve_peers else []),
            *(["--loss-repair"] if setup.has_loss_repair else []),
            *(["--replies"] if setup.has_replies else []),
            *(["--open-loop"] if settings.searches_loss_free_rate else []),
            *(str(word) for name, values in options.items() if values for word in (name, *values))]


def check_delivery(sample: dict[str, float]) -> None:
    if sample["lost_frames"] or sample["invalid_frames"] or not sample["received_frames"]:
        raise LabError(f"{sample['received_frames']:.0f} frames returned, "
                       f"{sample['lost_frames']:.0f} were lost and "
                       f"{sample['invalid_frames']:.0f} were invalid")


def check_copies(counters: Mapping[str, float]) -> None:
    """Raises LabError if the copies of sent frames piled up. Nothing was lost, so that means that
    the mirror's replies did not acknowledge them, and that the run measured their eviction."""
    if count := counters.get("total_copies_evicted"):
        raise LabError(f"overlayd evicted {count:.0f} unacknowledged copies in a run without loss")


def check_sample(sample: dict[str, float], setup: Setup) -> None:
    """Raises LabError unless every frame returned intact and in the intended formats."""
    check_delivery(sample)
    share = sample["geneve_frames"] / (sample["geneve_frames"] + sample["vxlan_frames"])
    expected_share = 0 if not setup.is_mixed else 1 if setup.has_only_geneve_peers else 0.5
    if abs(share - expected_share) > FORMAT_SHARE_TOLERANCE:
        raise LabError(f"{share:.1%} of the frames were Geneve, expected {expected_share:.0%}")


async def _run_generator(trial: Trial, attachments: Attachments) -> dict[str, float]:
    sample: dict[str, float] = json.loads(
        await trial.run_profiled(*_list_generator_arguments(trial, attachments)))
    check_sample(sample, trial.setup)
    if trial.setup.switch == "overlayd":
        check_copies(await read_counters(trial))
    return sample


async def measure_delay(trial: Trial) -> Measurement:
    """The rate is the reciprocal of the round trip's p99.9, at DELAY_LOAD_SHARE of the peak rate.
    With an event, the host changes its format back and forth for the whole run."""
    attachments = await SWITCH_STARTERS[trial.setup.switch](trial)
    peak = await _run_generator(trial, attachments)
    fps = DELAY_LOAD_SHARE * peak["received_frames"] / peak["seconds"]
    generator = asyncio.create_task(trial.run_program(
        *_list_generator_arguments(trial, attachments), "--fps", str(fps), "--delay"))
    for stage in itertools.cycle(("expanded", "switched")):
        if generator.done() or trial.setup.event != "switch":
            break
        await OverlayFleet(trial, "127.0.0.1").run_overlayctl(
            "stage", stage, "--hosts", "host", "--accept-mtu-reduction")
        await asyncio.wait([generator], timeout=SWITCH_INTERVAL_S)
    sample = json.loads(await generator)
    check_delivery(sample)
    if trial.setup.event == "switch":
        sample["lane_switches"] = (await read_counters(trial)).get("total_lane_switches", 0)
    return Measurement(1e6 / max(sample["delay_p99_9_us"], 1), 1, {**sample, "offered_fps": fps})


async def measure_frame_rate(trial: Trial) -> Measurement:
    sample = await _run_generator(trial, await SWITCH_STARTERS[trial.setup.switch](trial))
    core_count = sample["host_cpu_seconds"] / sample["seconds"]
    if not trial.setup.offered_fps:
        # A saturated worker that sleeps is charged its whole core, as one that polls is.
        core_count = max(core_count, trial.setup.worker_count)
    return Measurement(2 * sample["received_frames"] / sample["seconds"], core_count, sample)
