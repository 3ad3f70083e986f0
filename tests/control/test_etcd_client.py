"""The controller's etcd client against a scripted HTTP/2 server."""
import socket
import subprocess

from control_environment import BIN_DIRECTORY
from mock_cluster import TIMEOUT_S, allocate_endpoint

PREFACE_SIZE = 24
FRAME_HEADER_SIZE = 9
HEADERS, SETTINGS = 1, 4
END_STREAM, END_HEADERS = 1, 4
# HPACK for ":status: 200" and "content-type: application/grpc".
HEADERS_WITHOUT_GRPC_STATUS = b"\x88\x0f\x10\x10application/grpc"
REQUEST_COUNT = 20


def make_frame(frame_type, flags, stream_id=bytes(4), payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([frame_type, flags]) + stream_id + payload


def answer_requests_without_status(connection):
    """Returns the number of requests answered: REQUEST_COUNT, unless the client disconnects."""
    reader = connection.makefile("rb")
    reader.read(PREFACE_SIZE)
    connection.sendall(make_frame(SETTINGS, 0))
    answer_count = 0
    while answer_count < REQUEST_COUNT and (header := reader.read(FRAME_HEADER_SIZE)):
        reader.read(int.from_bytes(header[:3], "big"))
        if header[3] == HEADERS:
            connection.sendall(make_frame(HEADERS, END_STREAM | END_HEADERS, header[5:],
                                          HEADERS_WITHOUT_GRPC_STATUS))
            answer_count += 1
    return answer_count


def test_controller_retries_after_a_response_without_grpc_status(tmp_path):
    subprocess.run([BIN_DIRECTORY / "overlayctl", "credentials", tmp_path], check=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        controller = subprocess.Popen([
            BIN_DIRECTORY / "overlay-controller", "--listen", allocate_endpoint(), "--credentials",
            tmp_path / "controller", "--etcd", f"127.0.0.1:{listener.getsockname()[1]}"])
        try:
            with listener.accept()[0] as connection:
                connection.settimeout(TIMEOUT_S)
                assert answer_requests_without_status(connection) == REQUEST_COUNT
                assert controller.poll() is None
        finally:
            controller.kill()
            controller.wait()
