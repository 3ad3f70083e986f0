"""Measures one switch with bench-generator."""

import json
from collections.abc import Sequence
from pathlib import Path

from overlay_lab.errors import LabError

from .cases import Setup
from .kernel_switch import start_kernel_vxlan
from .overlay_switch import start_overlayd
from .ovs_switch import start_ovs
from .trial import Attachments, Measurement, Trial
from .vpp_switch import start_vpp

FORMAT_SHARE_TOLERANCE = 0.02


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
            *(["--open-loop"] if settings.searches_loss_free_rate else []),
            *(str(word) for name, values in options.items() if values for word in (name, *values))]


def check_sample(sample: dict[str, float], setup: Setup) -> None:
    """Raises LabError unless every frame returned intact and in the intended formats."""
    if sample["lost_frames"] or sample["invalid_frames"] or not sample["received_frames"]:
        raise LabError(f"{sample['received_frames']:.0f} frames returned, "
                       f"{sample['lost_frames']:.0f} were lost and "
                       f"{sample['invalid_frames']:.0f} were invalid")
    share = sample["geneve_frames"] / (sample["geneve_frames"] + sample["vxlan_frames"])
    expected_share = 0 if not setup.is_mixed else 1 if setup.has_only_geneve_peers else 0.5
    if abs(share - expected_share) > FORMAT_SHARE_TOLERANCE:
        raise LabError(f"{share:.1%} of the frames were Geneve, expected {expected_share:.0%}")


async def measure_frame_rate(trial: Trial) -> Measurement:
    attachments = await SWITCH_STARTERS[trial.setup.switch](trial)
    sample = json.loads(await trial.run_profiled(*_list_generator_arguments(trial, attachments)))
    check_sample(sample, trial.setup)
    core_count = sample["host_cpu_seconds"] / sample["seconds"]
    if not trial.setup.offered_fps:
        # A saturated worker that sleeps is charged its whole core, as one that polls is.
        core_count = max(core_count, trial.setup.worker_count)
    return Measurement(2 * sample["received_frames"] / sample["seconds"], core_count, sample)
