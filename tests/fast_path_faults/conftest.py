import pytest

from harness import RoutedUnderlay
from trial import Trial, WireUnderlay

UNDERLAYS = {"offload": RoutedUnderlay, "wire": WireUnderlay}


@pytest.fixture(params=["bypass-offload", "bypass-wire", "bridged-offload", "bridged-wire"])
def trial(request, fleet):
    path, underlay = request.param.split("-")
    return Trial(fleet, path, UNDERLAYS[underlay])
