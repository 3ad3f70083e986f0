import re

import pytest

from harness import RoutedUnderlay
from trial import Trial, WireUnderlay

UNDERLAYS = {"offload": RoutedUnderlay, "wire": WireUnderlay}
# By a regular expression for the tests' names.
OPEN_BUGS = {
    r"test_receiver_restart_keeps_punted_frames":
        "no socket keeps the packets that a receiver punts while overlayd is down",
}


@pytest.fixture(params=["bypass-offload", "bypass-wire", "bridged-offload", "bridged-wire"])
def trial(request, fleet):
    path, underlay = request.param.split("-")
    return Trial(fleet, path, UNDERLAYS[underlay])


def pytest_collection_modifyitems(items):
    for item in items:
        for pattern, reason in OPEN_BUGS.items():
            if re.match(pattern, item.name):
                item.add_marker(pytest.mark.xfail(reason=reason, strict=True,
                                                  raises=AssertionError))
