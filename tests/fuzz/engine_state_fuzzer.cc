// The input edits a real exported state. Engine::import_state must either throw
// std::runtime_error or leave an engine that can forward and export again.
#include <google/protobuf/stubs/logging.h>

#include "tests/fuzz/engine_fixture.h"

namespace overlay::testing {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  EngineFixture fixture;
  TestFleet& fleet = fixture.fleet;
  std::string state = fleet.get_engine(0).export_state();
  // Each edit is a 16-bit offset and a byte.
  for (size_t index = 0; index + 3 <= size; index += 3) {
    char& byte = state[wire::load_big_endian<uint16_t>(data + index) % state.size()];
    byte = static_cast<char>(byte ^ data[index + 2]);
  }
  fleet.restart_host(0);
  try {
    fleet.get_engine(0).import_state(state);
  } catch (const std::runtime_error&) {
    FUZZ_CHECK(size >= 3);
    return 0;
  }
  fixture.stalled.is_stalled = false;
  fleet.send_frame(fixture.local, fixture.local.make_frame(fixture.remote.mac, 1400));
  fleet.get_link(0, 1).mtu = 1300;
  fleet.advance(1500ms);
  FUZZ_CHECK(!fleet.get_engine(0).export_state().empty());
  return 0;
}

}  // namespace overlay::testing
