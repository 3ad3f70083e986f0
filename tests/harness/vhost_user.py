"""A polled virtio-net driver with its vhost-user front end."""

import enum
import mmap
import os
import select
import socket
import struct

NET_HEADER_SIZE = 12
RECEIVE_QUEUE, TRANSMIT_QUEUE = 0, 1
DESCRIPTOR_WRITABLE = 2
NO_INTERRUPT = 1
FEATURE_VERSION_1 = 1 << 32
USER_ADDRESS = 1 << 40
REPLY_SIZE = 20
DESCRIPTOR = struct.Struct("<QIHH")


class Request(enum.IntEnum):
    GET_FEATURES = 1
    SET_FEATURES = 2
    SET_OWNER = 3
    SET_MEM_TABLE = 5
    SET_VRING_NUM = 8
    SET_VRING_ADDR = 9
    SET_VRING_BASE = 10
    GET_VRING_BASE = 11
    SET_VRING_KICK = 12
    SET_VRING_CALL = 13


def send_request(connection, request, payload=b"", descriptors=()):
    message = struct.pack("<III", request, 1, len(payload)) + payload
    socket.send_fds(connection, [message], descriptors)


class VirtioDriver:
    """Two split virtqueues. Entry i of each always offers descriptor i, so the device must use the
    buffers in order. `positions` has the counts of received and of queued frames, by queue.

    With `is_minimal`, the driver does not suppress interrupts, and the front end omits the requests
    that a backend can do without: SET_OWNER, SET_VRING_BASE and SET_VRING_CALL.
    """

    def __init__(self, ring_size=256, buffer_size=2048, receive_buffer_size=None, memory_size=None,
                 memory_descriptor=None, is_minimal=False):
        self.ring_size, self.buffer_size, self.is_minimal = ring_size, buffer_size, is_minimal
        self._available_offset, self._used_offset = 16 * ring_size, 20 * ring_size
        self._queue_size = -(-(32 + buffer_size) * ring_size // mmap.PAGESIZE) * mmap.PAGESIZE
        self._transmit_address = self._get_address(TRANSMIT_QUEUE, 0)
        memory_size = memory_size or 2 * self._queue_size
        self.memory_descriptor = memory_descriptor or os.memfd_create("guest")
        os.ftruncate(self.memory_descriptor, memory_size)
        self.memory = mmap.mmap(self.memory_descriptor, memory_size)
        self._words = memoryview(self.memory).cast("H")
        self.kicks = [os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) for _ in range(2)]
        self.positions = [0, 0]
        self.connection = None
        for queue, size, flags in (
            (RECEIVE_QUEUE, receive_buffer_size or buffer_size, DESCRIPTOR_WRITABLE),
            (TRANSMIT_QUEUE, buffer_size, 0),
        ):
            # The memory may be that of an earlier driver.
            struct.pack_into("<HH", self.memory, queue * self._queue_size + self._used_offset, 0, 0)
            struct.pack_into(
                f"<HH{ring_size}H", self.memory, queue * self._queue_size + self._available_offset,
                0 if is_minimal else NO_INTERRUPT, 0, *range(ring_size),
            )
            for index in range(ring_size):
                self._write_descriptor(queue, index, self._get_address(queue, index), size, flags)
        self._publish_position(RECEIVE_QUEUE, ring_size)

    def connect_backend(self, socket_path, positions=None, timeout_s=None):
        """Starts the rings at `positions`, or after the used buffers. Raises OSError on failure."""
        positions = positions or [self.get_used_position(queue) for queue in range(2)]
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.settimeout(timeout_s)
        self.connection.connect(str(socket_path))
        if not self.is_minimal:
            self.query_backend(Request.GET_FEATURES)
            self.send_request(Request.SET_OWNER)
        self.send_request(Request.SET_FEATURES, struct.pack("<Q", FEATURE_VERSION_1))
        self.send_memory_table()
        for queue, position in enumerate(positions):
            self._start_ring(queue, position)
        self.query_backend(Request.GET_FEATURES)
        for kick in self.kicks:
            os.eventfd_write(kick, 1)
        return self

    def try_connect_backend(self, socket_path, positions=None):
        """Returns whether connect_backend() has succeeded."""
        try:
            self.connect_backend(socket_path, positions)
        except OSError:
            self.close_connection()
        return self.connection is not None

    def _start_ring(self, queue, position):
        address = USER_ADDRESS + queue * self._queue_size
        self.send_request(Request.SET_VRING_NUM, struct.pack("<II", queue, self.ring_size))
        if not self.is_minimal:
            self.send_request(Request.SET_VRING_BASE, struct.pack("<II", queue, position))
        self.send_request(Request.SET_VRING_ADDR, struct.pack(
            "<IIQQQQ", queue, 0, address, address + self._used_offset,
            address + self._available_offset, 0))
        if not self.is_minimal:
            call = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
            try:
                self.send_request(Request.SET_VRING_CALL, struct.pack("<Q", queue), [call])
            finally:
                os.close(call)
        self.send_request(Request.SET_VRING_KICK, struct.pack("<Q", queue), [self.kicks[queue]])

    def send_request(self, request, payload=b"", descriptors=()):
        send_request(self.connection, request, payload, descriptors)

    def query_backend(self, request, payload=b""):
        """Returns the reply's 8 bytes as an integer."""
        self.send_request(request, payload)
        reply = self.connection.recv(REPLY_SIZE, socket.MSG_WAITALL)
        if len(reply) < REPLY_SIZE:
            raise ConnectionResetError(f"the backend closed the connection during {request!r}")
        return int.from_bytes(reply[12:], "little")

    def send_memory_table(self):
        table = struct.pack("<IIQQQQ", 1, 0, 0, len(self.memory), USER_ADDRESS, 0)
        self.send_request(Request.SET_MEM_TABLE, table, [self.memory_descriptor])

    def is_connected(self):
        """Also closes a connection that the backend has closed."""
        if self.connection is not None:
            poller = select.poll()
            poller.register(self.connection, select.POLLIN)
            if poller.poll(0):
                self.close_connection()
        return self.connection is not None

    def close_connection(self):
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def stop_rings(self):
        """Waits for the backend, as QEMU does before a migration, and closes the connection.
        Returns the positions for connect_backend(), or None if the backend has exited."""
        try:
            return self.connection and [
                self.query_backend(Request.GET_VRING_BASE, struct.pack("<II", queue, 0)) >> 32
                for queue in range(2)
            ]
        except OSError:
            return None
        finally:
            self.close_connection()

    def _get_address(self, queue, index):
        return queue * self._queue_size + 32 * self.ring_size + index * self.buffer_size

    def _write_descriptor(self, queue, index, address, size, flags):
        offset = queue * self._queue_size + 16 * index
        DESCRIPTOR.pack_into(self.memory, offset, address, size, flags, 0)

    def _publish_position(self, queue, position):
        offset = queue * self._queue_size + self._available_offset
        self._words[offset // 2 + 1] = position & 0xFFFF
        os.eventfd_write(self.kicks[queue], 1)

    def get_used_position(self, queue):
        return self._words[(queue * self._queue_size + self._used_offset) // 2 + 1]

    def count_unsent_frames(self):
        return (self.positions[TRANSMIT_QUEUE] - self.get_used_position(TRANSMIT_QUEUE)) & 0xFFFF

    def count_free_buffers(self):
        return self.ring_size - self.count_unsent_frames()

    def get_next_buffer_address(self):
        return self._get_address(TRANSMIT_QUEUE, self.positions[TRANSMIT_QUEUE] % self.ring_size)

    def send_buffer(self, size, flags=0, address=None):
        """Publishes what the caller has written at `address`, or in the next buffer."""
        index = self.positions[TRANSMIT_QUEUE] % self.ring_size
        address = address or self.get_next_buffer_address()
        self._write_descriptor(TRANSMIT_QUEUE, index, address, size, flags)
        self.flush_frames(1)

    def queue_frame(self, frame):
        # The rate of a flood depends on this function, so it calls no helpers.
        index = self.positions[TRANSMIT_QUEUE] % self.ring_size
        address = self._transmit_address + index * self.buffer_size
        size = NET_HEADER_SIZE + len(frame)
        self.memory[address + NET_HEADER_SIZE:address + size] = frame
        DESCRIPTOR.pack_into(self.memory, self._queue_size + 16 * index, address, size, 0, 0)
        self.positions[TRANSMIT_QUEUE] += 1

    def flush_frames(self, repeat_count=0):
        """Publishes the queued frames, and `repeat_count` further buffers with their old frames."""
        self.positions[TRANSMIT_QUEUE] += repeat_count
        self._publish_position(TRANSMIT_QUEUE, self.positions[TRANSMIT_QUEUE])

    def try_send_frame(self, frame):
        """Returns False if the ring is full."""
        if self.count_free_buffers() <= 0:
            return False
        self.queue_frame(frame)
        self.flush_frames()
        return True

    def send_frame(self, frame):
        while not self.try_send_frame(frame):
            os.sched_yield()

    def receive_frames(self):
        frames, position = [], self.positions[RECEIVE_QUEUE]
        for _ in range((self.get_used_position(RECEIVE_QUEUE) - position) & 0xFFFF):
            offset = self._used_offset + 4 + 8 * (position % self.ring_size)
            index, size = struct.unpack_from("<II", self.memory, offset)
            address = self._get_address(RECEIVE_QUEUE, index)
            frames.append(self.memory[address + NET_HEADER_SIZE:address + size])
            position += 1
        if frames:
            self.positions[RECEIVE_QUEUE] = position
            self._publish_position(RECEIVE_QUEUE, position + self.ring_size)
        return frames
