"""A host API server that answers with whatever the test has set."""
import queue
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
from schema import host_api_pb2, tables_pb2


class Session:
    """One Join stream, as the controller sees it."""

    def __init__(self, hello):
        self.hello = hello
        self.answers = queue.Queue()
        self.status = host_api_pb2.HostStatus()
        self.telemetry = host_api_pb2.HostTelemetry()
        self.results = {}

    def read_messages(self, messages):
        try:
            for message in messages:
                if message.HasField("result"):
                    self.results[message.result.id] = message.result
                elif kind := message.WhichOneof("kind"):
                    setattr(self, kind, getattr(message, kind))
        except grpc.RpcError:
            pass
        self.answers.put(None)

    def send_message(self, **fields):
        self.answers.put(host_api_pb2.ControllerMessage(**fields))


class ScriptedController:
    def __init__(self, certificate, key):
        self.credentials = grpc.ssl_server_credentials([(key, certificate)], certificate, True)
        self.tables = tables_pb2.TableUpdate(revision=1, is_snapshot=True)
        self.assignment = tables_pb2.Assignment(epoch=1)
        self.software_version = "scripted"
        self.refusal = None
        self.sessions = {}
        self.join_count = 0
        self.servers = {}

    def start_replica(self, endpoint):
        server = grpc.server(ThreadPoolExecutor(16), options=[("grpc.http2.max_ping_strikes", 0)])
        handler = grpc.stream_stream_rpc_method_handler(
            self.serve_join, host_api_pb2.HostMessage.FromString,
            host_api_pb2.ControllerMessage.SerializeToString)
        server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("overlay.schema.HostApi", {"Join": handler})])
        server.add_secure_port(endpoint, self.credentials)
        server.start()
        self.servers[endpoint] = server

    def stop_replicas(self):
        while self.servers:
            self.servers.popitem()[1].stop(None).wait()
        self.sessions.clear()

    def serve_join(self, messages, context):
        session = Session(next(messages).hello)
        self.join_count += 1
        if self.refusal:
            context.abort(*self.refusal)
        self.sessions[session.hello.host_name] = session
        session.send_message(tables=self.tables, assignment=self.assignment,
                             software_version=self.software_version)
        threading.Thread(target=session.read_messages, args=[messages], daemon=True).start()
        yield from iter(session.answers.get, None)

    def assign_stage(self, stage, finalized=False):
        self.assignment = tables_pb2.Assignment(
            epoch=self.assignment.epoch + 1, stage=f"STAGE_{stage.upper()}", finalized=finalized)
        for session in list(self.sessions.values()):
            session.send_message(assignment=self.assignment)

    def publish_tables(self):
        self.tables.revision += 1
        for session in list(self.sessions.values()):
            session.send_message(tables=self.tables)

    def get_status(self, host_name):
        session = self.sessions.get(host_name)
        return session.status if session else host_api_pb2.HostStatus()

    def is_confirmed(self, host_name):
        return self.get_status(host_name).confirmed_assignment == self.assignment
