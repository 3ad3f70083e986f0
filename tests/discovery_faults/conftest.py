"""Makes the scripted cloud of tests/discovery importable."""

import sys
from pathlib import Path

import pytest

from frame_recorder import FrameRecorder

sys.path.append(str(Path(__file__).parent.parent / "discovery"))


@pytest.fixture
def recorder(fleet):
    instance = FrameRecorder()
    yield instance
    instance.stop_thread()
