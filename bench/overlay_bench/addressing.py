"""The address plan of generator/addressing.h."""

import ipaddress

HOST_ADDRESS = "10.0.0.1"
HOST_MAC = "02:00:0a:00:00:01"
GATEWAY_ADDRESS = "10.0.0.254"
GATEWAY_MAC = "02:00:0a:00:00:fe"
PEER_PREFIX = "10.1.0.0/16"
FIRST_VNI = 100
TAGS = [7, 9]
UNDERLAY_MTU = 1600
SERVICE_PORTS = [1000 + 31 * index for index in range(256)]


def get_peer_address(peer_index: int) -> str:
    return str(ipaddress.ip_network(PEER_PREFIX)[1 + peer_index])


def get_local_mac(vm_index: int) -> str:
    return (0x020100000000 + vm_index).to_bytes(6).hex(":")


def get_remote_mac(peer_index: int) -> str:
    return (0x020200000000 + peer_index).to_bytes(6).hex(":")


def is_geneve_peer(peer_index: int) -> bool:
    return peer_index % 2 == 1
