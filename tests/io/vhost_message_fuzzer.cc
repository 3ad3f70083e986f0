// Arbitrary vhost-user requests, with traffic, truncation and handovers between them. Afterwards
// the port must serve a correct guest.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "io/vhost/port.h"
#include "tests/fuzz/check.h"
#include "tests/io/test_guest.h"

using namespace overlay;
using namespace overlay::testing;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "port.sock";
  const Buffer frame = make_frame(100);
  io::Poller poller;
  auto port = io::create_vhost_user_port(path, kSourceMac);
  port->start(poller, {});

  FuzzedDataProvider input(data, size);
  if (input.ConsumeBool()) {
    static_cast<vhost::VhostUserPort&>(*port).offer_offloads();
  }
  TestGuest guest(poller);
  guest.transmit_frame(frame);
  guest.post_buffers(8);
  input.ConsumeBool() ? guest.attach_device(path) : guest.open_connection(path);
  for (int step = 0; step < 32 && input.remaining_bytes() > 0; ++step) {
    const auto action = input.ConsumeIntegralInRange<uint32_t>(0, 24);
    std::vector<int> descriptors(input.ConsumeIntegralInRange(0, 9));
    std::ranges::generate(descriptors, [&] {
      return input.ConsumeBool() ? guest.get_memory_file() : guest.get_call(0);
    });
    const Buffer payload = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 300));
    if (action == 22 && !payload.empty()) {
      guest.send_bytes(payload, descriptors);
    } else if (action == 23) {
      FUZZ_CHECK(::ftruncate(guest.get_memory_file(), payload.size() * 4096) == 0);
    } else if (action == 24) {
      port = io::import_vhost_user_port(port->export_device());
      port->start(poller, {});
    } else {
      guest.send_request(vhost::Request{action}, payload, descriptors);
    }
    poller.dispatch_events({});
    receive_batch(*port);
    send_batch(*port, {frame});
  }
  guest.close_connection();

  TestGuest correct_guest(poller);
  correct_guest.attach_device(path);
  correct_guest.transmit_frame(frame);
  FUZZ_CHECK(receive_batch(*port) == std::vector<Buffer>{frame});
  return 0;
}
