"""A minimal polled virtio-net driver with its vhost-user front end."""

import mmap
import os
import socket
import struct

RING_SIZE = 256
BUFFER_SIZE = 16384
AVAILABLE_OFFSET, USED_OFFSET, BUFFER_OFFSET = 4096, 8192, 16384
QUEUE_SIZE = BUFFER_OFFSET + RING_SIZE * BUFFER_SIZE
NET_HEADER_SIZE = 12
USER_ADDRESS = 1 << 40
DESCRIPTOR_WRITABLE = 2
FEATURE_VERSION_1 = 1 << 32
(GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_KICK) = (
    1,
    2,
    5,
    8,
    9,
    12,
)
RECEIVE_QUEUE, TRANSMIT_QUEUE = 0, 1


class VirtioDriver:
    def __init__(self, socket_path, receive_buffer_size=BUFFER_SIZE, memory_size=2 * QUEUE_SIZE,
                 memory_descriptor=None):
        self.memory_descriptor = memory_descriptor or os.memfd_create("guest")
        os.ftruncate(self.memory_descriptor, memory_size)
        self.memory = mmap.mmap(self.memory_descriptor, memory_size)
        self._words = memoryview(self.memory).cast("H")
        self._receive_buffer_size = receive_buffer_size
        self._available_counts = [0, 0]
        self._received_count = 0
        self._kicks = [os.eventfd(0), os.eventfd(0)]
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(socket_path)
        self._send_request(SET_FEATURES, struct.pack("<Q", FEATURE_VERSION_1))
        self.send_memory_table()
        for index in range(2):
            address = USER_ADDRESS + index * QUEUE_SIZE
            self._send_request(SET_VRING_NUM, struct.pack("<II", index, RING_SIZE))
            self._send_request(
                SET_VRING_ADDR,
                struct.pack(
                    "<IIQQQQ",
                    index,
                    0,
                    address,
                    address + USED_OFFSET,
                    address + AVAILABLE_OFFSET,
                    0,
                ),
            )
            self._send_request(SET_VRING_KICK, struct.pack("<Q", index), self._kicks[index])
        for _ in range(RING_SIZE):
            self.offer_buffer(RECEIVE_QUEUE, receive_buffer_size, DESCRIPTOR_WRITABLE)
        self._send_request(GET_FEATURES, b"")
        self.connection.recv(20, socket.MSG_WAITALL)

    def _send_request(self, request, payload, *descriptors):
        socket.send_fds(
            self.connection, [struct.pack("<III", request, 1, len(payload)) + payload], descriptors
        )

    def send_memory_table(self):
        self._send_request(
            SET_MEM_TABLE,
            struct.pack("<IIQQQQ", 1, 0, 0, len(self.memory), USER_ADDRESS, 0),
            self.memory_descriptor,
        )

    def get_next_buffer_address(self, queue_index):
        index = self._available_counts[queue_index] % RING_SIZE
        return queue_index * QUEUE_SIZE + BUFFER_OFFSET + index * BUFFER_SIZE

    def offer_buffer(self, queue_index, size, flags=0, address=None):
        offset, index = queue_index * QUEUE_SIZE, self._available_counts[queue_index] % RING_SIZE
        address = self.get_next_buffer_address(queue_index) if address is None else address
        struct.pack_into("<QIHH", self.memory, offset + 16 * index, address, size, flags, 0)
        self._words[(offset + AVAILABLE_OFFSET) // 2 + 2 + index] = index
        self._available_counts[queue_index] += 1
        self._words[(offset + AVAILABLE_OFFSET) // 2 + 1] = (
            self._available_counts[queue_index] & 0xFFFF
        )
        os.eventfd_write(self._kicks[queue_index], 1)

    def _get_used_index(self, queue_index):
        return self._words[(queue_index * QUEUE_SIZE + USED_OFFSET) // 2 + 1]

    def count_unsent_frames(self):
        return (
            self._available_counts[TRANSMIT_QUEUE] - self._get_used_index(TRANSMIT_QUEUE)
        ) & 0xFFFF

    def send_frame(self, frame):
        while self.count_unsent_frames() == RING_SIZE:
            os.sched_yield()
        start = self.get_next_buffer_address(TRANSMIT_QUEUE) + NET_HEADER_SIZE
        self.memory[start:start + len(frame)] = frame
        self.offer_buffer(TRANSMIT_QUEUE, NET_HEADER_SIZE + len(frame))

    def receive_frames(self):
        frames = []
        while self._received_count & 0xFFFF != self._get_used_index(RECEIVE_QUEUE):
            head, size = struct.unpack_from(
                "<II", self.memory, USED_OFFSET + 4 + 8 * (self._received_count % RING_SIZE)
            )
            start = BUFFER_OFFSET + head * BUFFER_SIZE
            frames.append(self.memory[start + NET_HEADER_SIZE:start + size])
            self._received_count += 1
            self.offer_buffer(RECEIVE_QUEUE, self._receive_buffer_size, DESCRIPTOR_WRITABLE)
        return frames
