"""The judge passes a good record, and names the violation in each kind of bad one."""

import array
import itertools

import pytest

from judge import Judge, format_verdict
from plan import BROADCAST, ETCD_NAMES, KIND_FRAME, KIND_TOO_BIG, KIND_UNKNOWN, Plan, Record

PLAN = Plan(1, 1)
SOURCE, DENIED_SOURCE, DESTINATION = PLAN.vms[:3]
OTHER_TENANT = PLAN.vms[8]
BYSTANDER, NEW_HOST = sorted(set(PLAN.hosts) - {SOURCE.host, DESTINATION.host})[:2]
CHECKSUM = 77
FORWARD, REVERSE = [[SOURCE.host, DESTINATION.host]], [[DESTINATION.host, SOURCE.host]]


def convert_to_ns(time_s):
    return int(time_s * 1e9)


def make_event(event_type, start_s, end_s, **keys):
    return {"type": event_type, "start_ns": convert_to_ns(start_s), "end_ns": convert_to_ns(end_s),
            **keys}


def make_move(start_s, end_s):
    return make_event("move", start_s, end_s, vm=DESTINATION.index, old_host=DESTINATION.host,
                      new_host=NEW_HOST, stop_ns=convert_to_ns(start_s))


def make_disk_sample(time_s, host, stage):
    return make_event("disk", time_s, time_s + 0.01, host=host, stage=stage, epoch=1)


def send(number=1, ip_size=100, source=SOURCE, destination=DESTINATION.index):
    """Every frame is sent at 10 s."""
    return convert_to_ns(10), source.index, number, destination, 0, ip_size, CHECKSUM


def receive(number=1, time_s=10.001, receiver=DESTINATION, source=SOURCE, checksum=CHECKSUM):
    return convert_to_ns(time_s), receiver.index, KIND_FRAME, source.index, number, checksum


def signal(mtu, time_s=10.001):
    return convert_to_ns(time_s), SOURCE.index, KIND_TOO_BIG, SOURCE.index, 1, mtu


SWITCHED = make_event("stage", 1, 2, stage="switched")
UNDERLAY_DELAY = make_event("environment", 9.99, 10.19, cause="underlay", machines=[0, 0],
                            delay_ns=convert_to_ns(0.2))
BROADCAST_COPIES = [receive(receiver=peer) for peer in PLAN.list_peers(SOURCE)]
OLD_HOST_PAUSE = make_event("pause", 9.9, 12, host=DESTINATION.host)
STAGE_TIMEOUT = make_event("stage_timeout", 20, 50, message="timeout")
LOST, DELAYED = "P1/P6 lost", "P7 delayed"
# name: (expected violation, sent rows, received rows, events)
CASES = {
    "delivered": (None, [send()], [receive()], []),
    "broadcast": (None, [send(destination=BROADCAST)], BROADCAST_COPIES, []),
    "broadcast copy lost": (LOST, [send(destination=BROADCAST)], BROADCAST_COPIES[1:], []),
    "lost": (LOST, [send()], [], []),
    "lost to its host's crash": (None, [send()], [],
                                 [make_event("kill", 9, 11, host=DESTINATION.host)]),
    "lost after the restart": (LOST, [send()], [],
                               [make_event("kill", 9, 9.99, host=DESTINATION.host)]),
    "lost beside another host's crash": (LOST, [send()], [],
                                         [make_event("kill", 9, 11, host=BYSTANDER)]),
    "lost in a short pause": (LOST, [send()], [], [make_event("pause", 9, 11, host=SOURCE.host)]),
    "lost to its receiver's full queue": (None, [send()], [], [
        make_event("pause", 9, 11, host=DESTINATION.host, has_overflowed=True)]),
    "lost beside its sender's full queue": (LOST, [send()], [], [
        make_event("pause", 9, 11, host=SOURCE.host, has_overflowed=True)]),
    "lost in a handover": (LOST, [send()], [], [make_event("handover", 9, 11, host=SOURCE.host)]),
    "lost in a flood": (LOST, [send()], [], [make_event("flood", 9, 11, host=SOURCE.host)]),
    "lost without controllers": (LOST, [send()], [],
                                 [make_event("control", 9, 11, names=ETCD_NAMES[:2])]),
    "lost in a partition": (LOST, [send()], [], [make_event("partition", 9, 11, pairs=FORWARD)]),
    "lost in a partition before a reverse cut": (None, [send()], [], [
        make_event("partition", 9, 11, pairs=FORWARD),
        make_event("partition", 11, 12, pairs=REVERSE)]),
    "lost beside a reverse cut": (LOST, [send()], [],
                                  [make_event("partition", 9, 11, pairs=REVERSE)]),
    "lost on a new dead path": (LOST, [send()], [],
                                [make_event("dead_path", 9, 13, pairs=FORWARD)]),
    "lost on a new dead path before a reverse cut": (None, [send()], [], [
        make_event("dead_path", 9, 13, pairs=FORWARD),
        make_event("partition", 13, 14, pairs=REVERSE)]),
    "lost on an old dead path": (LOST, [send()], [], [
        make_event("dead_path", 7, 11, pairs=FORWARD),
        make_event("partition", 6, 7, pairs=REVERSE)]),
    "lost without a fallback": (LOST, [send()], [], [
        make_event("stage", 1, 2, stage="contracted"), make_event("filter", 7, 11, pairs=FORWARD)]),
    "lost in a move": (LOST, [send()], [], [make_move(9.9, 10.1)]),
    "lost to the new host's crash": (None, [send()], [], [
        make_move(9.9, 10.1), make_event("kill", 9.9, 11, host=NEW_HOST)]),
    "lost to a former host's crash": (LOST, [send()], [], [
        make_move(5, 6), make_event("kill", 9, 11, host=DESTINATION.host)]),
    "other tenant": ("P2 misdelivered", [send()], [receive(), receive(receiver=OTHER_TENANT)], []),
    "foreign frame": ("P2 foreign frame", [], [(1, SOURCE.index, KIND_UNKNOWN, 0, 0, 0x88B6)], []),
    "denied": (None, [send(source=DENIED_SOURCE, destination=SOURCE.index)], [], []),
    "rule bypassed": ("P2 rule bypassed", [send(source=DENIED_SOURCE, destination=SOURCE.index)],
                      [receive(source=DENIED_SOURCE, receiver=SOURCE)], []),
    "reordered in a crash": ("P3 reordered", [send(1), send(2)], [receive(2), receive(1)],
                             [make_event("kill", 9, 11, host=SOURCE.host)]),
    "stage saved": (None, [], [], [SWITCHED, make_disk_sample(3, 0, "switched")]),
    "stage not saved": ("P4 stage not saved", [], [],
                        [SWITCHED, make_disk_sample(3, 0, "expanded")]),
    "stage timeout in continuous outages": (None, [], [], [
        STAGE_TIMEOUT, make_event("kill", 19, 30, host=0),
        make_event("control", 30.5, 50, names=ETCD_NAMES[:2])]),
    "stage timeout despite a gap": ("operation failed", [], [], [
        STAGE_TIMEOUT, make_event("kill", 19, 30, host=0),
        make_event("control", 31.1, 50, names=ETCD_NAMES[:2])]),
    "stage timeout with one controller left": ("operation failed", [], [], [
        STAGE_TIMEOUT, make_event("control", 19, 50, names=["controller0"])]),
    "stage timeout with two etcd members left": ("operation failed", [], [], [
        STAGE_TIMEOUT, make_event("control", 19, 50, names=["etcd0"])]),
    "stage timeout beside a flood": ("operation failed", [], [], [
        STAGE_TIMEOUT, make_event("flood", 19, 50, host=BYSTANDER)]),
    "barrier passed": ("P4 barrier passed", [], [], [
        make_disk_sample(1, 0, "legacy"), make_disk_sample(2, 1, "committed"),
        make_disk_sample(3, 0, "legacy")]),
    "refused": (None, [send(ip_size=1487)], [signal(1486)], [SWITCHED]),
    "no signal": ("P5 no signal", [send(ip_size=1487)], [], [SWITCHED]),
    "late signal": ("P5 late signal", [send(ip_size=1487)], [signal(1486, 13)], [SWITCHED]),
    "fits Geneve": ("P5 false signal", [send(ip_size=1486)], [signal(1485)], [SWITCHED]),
    "fits VXLAN": ("P5 false signal", [send(ip_size=1487)], [signal(1486)], []),
    "delivered and refused": ("P5 signal for a delivered frame", [send(ip_size=1487)],
                              [signal(1486), receive()], [SWITCHED]),
    "duplicated": ("P6 duplicated", [send()], [receive(), receive()], []),
    "corrupted": ("P6 corrupted", [send()], [receive(checksum=0)], []),
    "delayed by its host": (None, [send()], [receive(time_s=11)],
                            [make_event("pause", 9, 11, host=SOURCE.host)]),
    "delayed by another host": (DELAYED, [send()], [receive(time_s=11)], [
        make_move(9.9, 10.1), make_event("pause", 9, 11, host=BYSTANDER)]),
    "delayed by the old host after the new host's outage": (None, [send()], [receive(time_s=12)], [
        make_move(1, 2), make_event("pause", 2.1, 3.5, host=NEW_HOST),
        make_event("kill", 3.5, 5, host=NEW_HOST), OLD_HOST_PAUSE]),
    "delayed by the old host 6 s after that outage": (DELAYED, [send()], [receive(time_s=12)], [
        make_move(1, 2), make_event("pause", 2.1, 3.8, host=NEW_HOST), OLD_HOST_PAUSE]),
    "delayed by an old host retired before that outage": (DELAYED, [send()], [receive(time_s=12)], [
        make_move(1, 2), make_event("pause", 3.1, 8, host=NEW_HOST), OLD_HOST_PAUSE]),
    "delayed by the old host after a crash in a slow retirement": (
        None, [send()], [receive(time_s=12)],
        [make_move(1, 2), make_event("pause", 1, 7, host=BYSTANDER),
         make_event("kill", 7, 8, host=NEW_HOST), OLD_HOST_PAUSE]),
    "delayed by the old host after a crash past a slow retirement": (
        DELAYED, [send()], [receive(time_s=12)],
        [make_move(1, 2), make_event("pause", 1, 7, host=BYSTANDER),
         make_event("kill", 8.1, 8.5, host=NEW_HOST), OLD_HOST_PAUSE]),
    "delayed by the old host after a third host's outage": (
        DELAYED, [send()], [receive(time_s=12)],
        [make_move(1, 2), make_event("pause", 2.1, 8, host=BYSTANDER), OLD_HOST_PAUSE]),
    "delayed past the recovery": (DELAYED, [send()], [receive(time_s=12.2)],
                                  [make_event("pause", 9, 11, host=SOURCE.host)]),
    "delayed by the underlay": (DELAYED, [send()], [receive(time_s=10.2)], [UNDERLAY_DELAY]),
    "process exit": ("operation failed", [], [], [make_event("failure", 1, 1, message="exit")]),
}


@pytest.mark.parametrize("name", CASES)
def test_judge_finds_only_the_planted_violation(name, tmp_path):
    expected_violation, sent, received, events = CASES[name]
    Record(PLAN, events, array.array("q", itertools.chain(send(0), *sent)),
           array.array("q", itertools.chain(receive(0), *received))).save(tmp_path)
    record = Record.load(tmp_path)
    verdict = Judge(record).judge_record()
    assert verdict.count_violations() == ({expected_violation: 1} if expected_violation else {})
    assert ("PASSED" in format_verdict(record, verdict)) == (expected_violation is None)


@pytest.mark.parametrize("machines, expected_ms", [([0, 0], 190), ([0, 1], 0)])
def test_late_frame_names_only_the_environment_of_its_own_machines(machines, expected_ms):
    record = Record(PLAN, [UNDERLAY_DELAY | {"machines": machines}], array.array("q", send()),
                    array.array("q", receive(time_s=10.2)))
    verdict = Judge(record).judge_record()
    assert f"underlay {expected_ms} ms" in format_verdict(record, verdict).splitlines()[-2]
    assert bool(verdict.unexplained_delays) == (expected_ms == 0)


def test_record_without_a_delivery_fails():
    assert Judge(Record(PLAN, [], array.array("q"), array.array("q"))).judge_record().violations
