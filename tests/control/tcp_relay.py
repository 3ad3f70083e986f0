"""A loopback TCP relay that can hold back the data in either direction."""
import contextlib
import socket
import threading

from mock_cluster import allocate_endpoint


def split_endpoint(endpoint):
    host, port = endpoint.split(":")
    return host, int(port)


class TcpRelay(contextlib.AbstractContextManager):
    def __init__(self, server_endpoint):
        self.endpoint = allocate_endpoint()
        self.passes_requests = threading.Event()
        self.passes_responses = threading.Event()
        # What each client has sent.
        self.request_streams = []
        self.resume()
        self._server = split_endpoint(server_endpoint)
        self._listener = socket.create_server(split_endpoint(self.endpoint))
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def pause(self):
        self.passes_requests.clear()
        self.passes_responses.clear()

    def resume(self):
        self.passes_requests.set()
        self.passes_responses.set()

    def __exit__(self, *exception):
        self.resume()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_clients(self):
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                server = socket.create_connection(self._server)
                self.request_streams.append(requests := bytearray())
                for arguments in [(client, server, self.passes_requests, requests),
                                  (server, client, self.passes_responses, bytearray())]:
                    threading.Thread(target=self._copy_data, args=arguments, daemon=True).start()

    @staticmethod
    def _copy_data(source, destination, is_open, log):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                log += data
                is_open.wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
