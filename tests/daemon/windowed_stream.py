"""A numbered stream of frames between two PortGuests."""
import threading
import time


class FrameStream:
    """Sends throughout a `with` block, then requires every frame exactly once and in order."""

    # A TAP device queues 1,000 frames, so the sender waits when this many are undelivered.
    WINDOW = 200

    def __init__(self, source, destination, frame_sizes=(64,)):
        self.source = source
        self.frame_sizes = frame_sizes
        self.destination = destination
        self.sent_count = 0
        self.received = []
        self.is_sending = True
        self.thread = threading.Thread(target=self.exchange_frames)

    def exchange_frames(self):
        deadline = time.monotonic() + 120
        while self.is_sending and time.monotonic() < deadline:
            if self.sent_count - len(self.received) < self.WINDOW:
                frame_size = self.frame_sizes[self.sent_count % len(self.frame_sizes)]
                self.source.send_frame(self.destination.mac, self.sent_count, frame_size)
                self.sent_count += 1
            self.receive_frames(0.0005)

    def receive_frames(self, timeout):
        while len(self.received) < self.sent_count:
            number = self.destination.receive_number(timeout)
            if number is None:
                return
            self.received.append(number)

    def wait_for_progress(self):
        """Returns once a frame that was sent after the call has arrived."""
        expected_count = self.sent_count + 20
        deadline = time.monotonic() + 20
        while len(self.received) < expected_count:
            assert time.monotonic() < deadline, f"stalled at frame {len(self.received)}"
            time.sleep(0.005)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, error_type, *_):
        try:
            if error_type is None:
                self.wait_for_progress()
        finally:
            self.is_sending = False
            self.thread.join()
        if error_type is None:
            self.receive_frames(10)
            assert self.received == list(range(self.sent_count))
            assert self.destination.receive_number(0.05) is None
