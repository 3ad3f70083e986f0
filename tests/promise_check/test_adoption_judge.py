"""The judge finds the faults that are planted in a record with adopted hosts, rules and edits."""

import array
import itertools

import pytest

from judge import Judge
from plan import (BROADCAST, CLIENT_TAG, CLOSED_PORT_FLOW, EDITED_PORT_FLOW, KIND_FRAME,
                  KIND_HOST_STACK, KIND_TOO_BIG, SERVER_TAG, UNOPENED_FLOW, Plan, Record)
from test_judge import CHECKSUM, DELAYED, LOST, convert_to_ns, make_disk_sample, make_event

PLAN = Plan(1, 1, kernel_host_count=5)
ADOPTED_VMS = [vm for vm in PLAN.vms if vm.host in PLAN.kernel_hosts]
CLIENT, SERVER = (next(vm for vm in ADOPTED_VMS if tag in vm.tags)
                  for tag in (CLIENT_TAG, SERVER_TAG))
NEIGHBOR = next(vm for vm in PLAN.list_peers(CLIENT) if vm in ADOPTED_VMS and CLIENT_TAG in vm.tags)
VHOST_NEIGHBOR = next(vm for vm in PLAN.list_peers(CLIENT) if vm not in ADOPTED_VMS)
OTHER_TENANT = ADOPTED_VMS[0]
SPARE_HOST = min(set(PLAN.kernel_hosts) - {CLIENT.host, SERVER.host})
FORWARD = [[CLIENT.host, SERVER.host]]
BYPASSED, FAILED = "P2 rule bypassed", "operation failed"
FINAL_HOSTS = {f"host/{vm.name}": f"h{vm.host}" for vm in PLAN.vms}


def send(number=1, flow=1, source=CLIENT, destination=SERVER, time_s=10, ip_size=100):
    return (convert_to_ns(time_s), source.index, number,
            destination.index if destination else BROADCAST, flow, ip_size, CHECKSUM)


def receive(number=1, source=CLIENT, receiver=SERVER, time_s=10.001, checksum=CHECKSUM):
    return convert_to_ns(time_s), receiver.index, KIND_FRAME, source.index, number, checksum


def change_owner(event_type, vm, start_s, end_s):
    return make_event(event_type, start_s, end_s, host=vm.host, is_finished=True)


def hand_back(vm):
    return change_owner("hand_back", vm, 5, 6)


def edit(time_s, value, status=0):
    return make_event("edit", time_s, time_s + 0.1, key="tag/a", value=value, status=status)


def export(time_s, values, is_final=False):
    return make_event("export", time_s, time_s + 0.1, values=values, is_final=is_final)


def move_vm(vm, stop_s):
    return make_event("move", stop_s - 0.2, stop_s + 0.2, vm=vm.index, old_host=vm.host,
                      new_host=SPARE_HOST, stop_ns=convert_to_ns(stop_s))


# Each record begins with the adoption of all hosts, and with a request that opens flow 1.
TAKE_OVERS = [make_event("take_over", 1, 2, host=host, is_finished=True)
              for host in PLAN.kernel_hosts]
REQUEST, REQUEST_ARRIVAL = send(0, time_s=3), receive(0, time_s=3.001)
REPLY, REPLY_ARRIVAL = send(1, -1, SERVER, CLIENT), receive(1, SERVER, CLIENT)
FLOOD = send(destination=None)
FLOOD_ARRIVALS = [receive(receiver=vm) for vm in PLAN.list_peers(CLIENT) if SERVER_TAG in vm.tags]
AT_HOST_STACK = (convert_to_ns(10.001), SERVER.host, KIND_HOST_STACK, CLIENT.index, 1, 0)
SIGNAL = (convert_to_ns(10.1), CLIENT.index, KIND_TOO_BIG, CLIENT.index, 1, 1450)
VHOST_FRAME = send(1, EDITED_PORT_FLOW, VHOST_NEIGHBOR, time_s=20, ip_size=1451)
VHOST_SIGNAL = (convert_to_ns(20.1), VHOST_NEIGHBOR.index, KIND_TOO_BIG, VHOST_NEIGHBOR.index, 1,
                1450)
OLD_MTU_FAULT = make_event("mtu", 7, 8, pairs=[[VHOST_NEIGHBOR.host, SERVER.host]], mtu=1500,
                           icmp=True)
RULE_ADDED = make_event("rule", 4, 5, is_allowed=True)
EDITED_PORT_FRAME = send(flow=EDITED_PORT_FLOW)
SWITCHED = make_event("stage", 3, 4, stage="switched")
REFUSAL = make_event("refusal", 20, 21, message="take-over exited with 3")
# name: (expected violation, sent rows, received rows, events)
CASES = {
    "delivered": (None, [send()], [receive()], []),
    "lost": (LOST, [send()], [], []),
    "lost in a hand-back": (LOST, [send()], [], [change_owner("hand_back", SERVER, 9, 11)]),
    "lost in a take-over": (LOST, [send()], [], [
        hand_back(SERVER), change_owner("take_over", SERVER, 9, 11)]),
    "lost by an unmanaged host": (LOST, [send()], [], [hand_back(CLIENT)]),
    "lost to an adopted host's crash": (None, [send()], [], [
        make_event("kill", 9, 11, host=SERVER.host)]),
    "lost beside the crash of an idle overlayd": (LOST, [send()], [], [
        hand_back(SERVER), make_event("kill", 9, 11, host=SERVER.host)]),
    "lost beside the crash of an agent": (LOST, [send()], [], [
        hand_back(SERVER), make_event("agent", 9, 11, host=SERVER.host)]),
    "lost in a partition": (LOST, [send()], [], [make_event("partition", 9, 11, pairs=FORWARD)]),
    "lost in a brief partition": (None, [send()], [], [
        make_event("partition", 9.9, 10.4, pairs=FORWARD)]),
    "lost in a partition from an unmanaged host": (None, [send()], [], [
        hand_back(SERVER), make_event("partition", 9, 11, pairs=FORWARD)]),
    "lost beside an unmanaged host's filter for Geneve": (LOST, [send()], [], [
        hand_back(SERVER), make_event("filter", 9, 13, pairs=FORWARD)]),
    "repeated in a hand-back": ("P6 duplicated", [send()], [receive(), receive()], [
        change_owner("hand_back", SERVER, 9, 11)]),
    "reordered in a hand-back": ("P3 reordered", [send(1), send(2)], [receive(2), receive(1)], [
        change_owner("hand_back", CLIENT, 9, 11)]),
    "lost in a move": (LOST, [send()], [], [move_vm(SERVER, 9.9)]),
    "lost in a move from an unmanaged host": (None, [send()], [], [
        hand_back(SERVER), move_vm(SERVER, 9.9)]),
    "lost after a move from an unmanaged host": (LOST, [send()], [], [
        hand_back(SERVER), move_vm(SERVER, 8.7)]),
    "lost after such a move in its sender's pause": (None, [send()], [], [
        hand_back(SERVER), move_vm(SERVER, 8.7), make_event("pause", 8, 9.5, host=CLIENT.host)]),
    "lost after such a move in another host's pause": (LOST, [send()], [], [
        hand_back(SERVER), move_vm(SERVER, 8.7),
        make_event("pause", 8, 9.5, host=PLAN.vhost_hosts[0])]),
    "repeated before a move": ("P6 duplicated", [FLOOD], [*FLOOD_ARRIVALS, receive()], [
        move_vm(SERVER, 10.1)]),
    "repeated before a move from an unmanaged host": (
        None, [FLOOD], [*FLOOD_ARRIVALS, receive()], [hand_back(SERVER), move_vm(SERVER, 10.1)]),
    "repeated twice before a move from an unmanaged host": (
        "P6 duplicated", [FLOOD], [*FLOOD_ARRIVALS, receive(), receive()],
        [hand_back(SERVER), move_vm(SERVER, 10.1)]),
    "changed at the second port": (
        "P6 corrupted", [FLOOD], [*FLOOD_ARRIVALS, receive(checksum=0)],
        [hand_back(SERVER), move_vm(SERVER, 10.1)]),
    "unicast repeated before a move from an unmanaged host": (
        "P6 duplicated", [send()], [receive(), receive()],
        [hand_back(SERVER), move_vm(SERVER, 10.1)]),
    "repeated after a move from an unmanaged host": (
        "P6 duplicated", [FLOOD], [*FLOOD_ARRIVALS, receive()],
        [hand_back(SERVER), move_vm(SERVER, 9.9)]),
    "returned to its sender in a move": ("P2 misdelivered", [FLOOD], [
        *FLOOD_ARRIVALS, receive(receiver=CLIENT, time_s=11)], [move_vm(CLIENT, 10.9)]),
    "returned to its sender in a move from an unmanaged host": (None, [FLOOD], [
        *FLOOD_ARRIVALS, receive(receiver=CLIENT, time_s=11)],
        [hand_back(CLIENT), move_vm(CLIENT, 10.9)]),
    "unicast returned to its sender in a move from an unmanaged host": (
        "P2 misdelivered", [send()], [receive(), receive(receiver=CLIENT, time_s=11)],
        [hand_back(CLIENT), move_vm(CLIENT, 10.9)]),
    "changed": ("P6 corrupted", [send()], [receive(checksum=0)], [hand_back(SERVER)]),
    "delayed by a hand-back": (DELAYED, [send()], [receive(time_s=10.5)], [
        change_owner("hand_back", SERVER, 9, 11)]),
    "delayed by a hand-back after a partition": (None, [send()], [receive(time_s=10.5)], [
        change_owner("hand_back", CLIENT, 7, 11), make_event("partition", 7, 8, pairs=FORWARD)]),
    "delayed by a hand-back long after a partition": (
        DELAYED, [send(time_s=20)], [receive(time_s=20.5)],
        [change_owner("hand_back", CLIENT, 7, 21), make_event("partition", 7, 8, pairs=FORWARD)]),
    "delayed by a hand-back after another pair's partition": (
        DELAYED, [send()], [receive(time_s=10.5)],
        [change_owner("hand_back", CLIENT, 7, 11),
         make_event("partition", 7, 8, pairs=[[CLIENT.host, SPARE_HOST]])]),
    "leaked by an unmanaged host": ("P2 misdelivered", [send()], [
        receive(), receive(receiver=OTHER_TENANT)], [hand_back(OTHER_TENANT)]),
    "flooded to a vhost-user port": ("P2 misdelivered", [send()], [
        receive(), receive(receiver=VHOST_NEIGHBOR)], []),
    "flooded past a rule": (BYPASSED, [send()], [receive(), receive(receiver=NEIGHBOR)], []),
    "flooded by an unmanaged host": (None, [send()], [receive(), receive(receiver=NEIGHBOR)], [
        hand_back(NEIGHBOR)]),
    "changed in a flooded copy": ("P6 corrupted", [send()], [
        receive(), receive(receiver=NEIGHBOR, checksum=0)], [hand_back(NEIGHBOR)]),
    "at an adopted host's stack": ("P2 host stack", [send()], [receive(), AT_HOST_STACK], []),
    "at an unmanaged host's stack": (None, [send()], [receive(), AT_HOST_STACK], [
        hand_back(SERVER)]),
    "oversize without a signal": ("P5 no signal", [send(ip_size=1551)], [], []),
    "oversize for an unmanaged host": ("P5 no signal", [send(ip_size=1551)], [], [
        hand_back(SERVER)]),
    "oversize from an unmanaged host": (None, [send(ip_size=1551)], [], [hand_back(CLIENT)]),
    "false signal": ("P5 false signal", [send(ip_size=1550)], [
        (convert_to_ns(10.001), CLIENT.index, KIND_TOO_BIG, CLIENT.index, 1, 1549)], []),
    "signal for a delivered frame at a fall of the MTU": (None, [send(ip_size=1451)], [
        receive(), SIGNAL], [make_event("mtu", 10.01, 14, pairs=FORWARD, mtu=1500)]),
    "signal for a delivered frame long after that fall": (
        "P5 signal for a delivered frame", [send(ip_size=1451)], [receive(), SIGNAL],
        [make_event("mtu", 7.9, 14, pairs=FORWARD, mtu=1500)]),
    "signal with an old MTU for an unmanaged host": (
        None, [VHOST_FRAME], [VHOST_SIGNAL], [RULE_ADDED, hand_back(SERVER), OLD_MTU_FAULT]),
    "signal with an old MTU for an adopted host": (
        "P5 false signal", [VHOST_FRAME], [VHOST_SIGNAL], [RULE_ADDED, OLD_MTU_FAULT]),
    "closed port denied": (None, [send(flow=CLOSED_PORT_FLOW)], [], []),
    "closed port reached": (BYPASSED, [send(flow=CLOSED_PORT_FLOW)], [receive()], []),
    "closed port reached from an unmanaged host": (
        BYPASSED, [send(flow=CLOSED_PORT_FLOW)], [receive()], [hand_back(CLIENT)]),
    "closed port reached on an unmanaged host": (
        None, [send(flow=CLOSED_PORT_FLOW)], [receive()], [hand_back(SERVER)]),
    "closed port reached in a crash": (BYPASSED, [send(flow=CLOSED_PORT_FLOW)], [receive()], [
        make_event("kill", 9, 11, host=SERVER.host)]),
    "server opens a connection": (BYPASSED, [send(1, 2, SERVER, CLIENT)], [REPLY_ARRIVAL], []),
    "reply delivered": (None, [REPLY], [REPLY_ARRIVAL], []),
    "reply without a request": (BYPASSED, [send(1, -UNOPENED_FLOW, SERVER, CLIENT)],
                                [REPLY_ARRIVAL], []),
    "reply denied": (LOST, [REPLY], [], []),
    "reply denied after a crash": (LOST, [REPLY], [], [make_event("kill", 5, 6, host=CLIENT.host)]),
    "reply denied after a move": (LOST, [REPLY], [], [move_vm(CLIENT, 5)]),
    "reply denied after a take-over": (None, [REPLY], [], [
        hand_back(CLIENT), change_owner("take_over", CLIENT, 7, 8)]),
    "reply denied after a take-over and a request": (
        LOST, [send(1, time_s=9), REPLY], [receive(1, time_s=9.001)],
        [hand_back(CLIENT), change_owner("take_over", CLIENT, 7, 8)]),
    "added rule ignored": (LOST, [EDITED_PORT_FRAME], [], [RULE_ADDED]),
    "added rule applied": (None, [EDITED_PORT_FRAME], [receive()], [RULE_ADDED]),
    "removed rule applied": (BYPASSED, [EDITED_PORT_FRAME], [receive()], [
        RULE_ADDED, make_event("rule", 8, 9.99, is_allowed=False)]),
    "rule applied during its removal": (None, [EDITED_PORT_FRAME], [receive()], [
        RULE_ADDED, make_event("rule", 8, 10.01, is_allowed=False)]),
    "edit kept": (None, [], [], [edit(3, 1), export(4, {"tag/a": 1})]),
    "edit lost": ("edit lost", [], [], [edit(3, 1), export(4, {})]),
    "edit lost later": ("edit lost", [], [], [edit(3, 1), export(4, {"tag/a": 1}), export(5, {})]),
    "edit undone": ("edit lost", [], [], [edit(3, 1), edit(4, 2), export(5, {"tag/a": 1})]),
    "removal lost": ("edit lost", [], [], [edit(3, 1), edit(4, None), export(5, {"tag/a": 1})]),
    "refused edit applied": ("edit lost", [], [], [edit(3, 1, status=3), export(4, {"tag/a": 1})]),
    "edit with an unknown result": (None, [], [], [
        edit(3, 1), edit(4, 2, status=1), export(5, {"tag/a": 1}), export(6, {"tag/a": 2})]),
    "valid edit rejected": (FAILED, [], [], [edit(3, 1, status=2)]),
    "hosts kept": (None, [], [], [export(9, FINAL_HOSTS, is_final=True)]),
    "move lost": ("edit lost", [], [], [move_vm(CLIENT, 5), export(9, FINAL_HOSTS, is_final=True)]),
    "stage not saved": ("P4 stage not saved", [], [], [
        SWITCHED, make_disk_sample(7, SERVER.host, "legacy")]),
    "stage lowered by a hand-back": (None, [], [], [
        SWITCHED, hand_back(SERVER), make_disk_sample(7, SERVER.host, "legacy")]),
    "owner change refused": (FAILED, [], [], [REFUSAL]),
    "owner change refused in an outage": (None, [], [], [
        REFUSAL, make_event("kill", 19, 21, host=SPARE_HOST)]),
}


@pytest.mark.parametrize("name", CASES)
def test_judge_finds_only_the_planted_violation(name, tmp_path):
    expected_violation, sent, received, events = CASES[name]
    Record(PLAN, TAKE_OVERS + events, array.array("q", itertools.chain(REQUEST, *sent)),
           array.array("q", itertools.chain(REQUEST_ARRIVAL, *received))).save(tmp_path)
    violation_counts = Judge(Record.load(tmp_path)).judge_record().count_violations()
    assert violation_counts == ({expected_violation: 1} if expected_violation else {})
