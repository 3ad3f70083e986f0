// Arbitrary ARP, ICMP and UDP frames, and arbitrary handover positions, for two workers.
#include <fuzzer/FuzzedDataProvider.h>

#include "io/arp.h"
#include "tests/fuzz/check.h"
#include "tests/io/test_guest.h"

using namespace overlay;
using namespace overlay::testing;

namespace {

/// Most frames have valid outer checksums, so that the parsers behind them are reached.
Buffer make_input_frame(FuzzedDataProvider& input) {
  Buffer bytes = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 700));
  PacketBuilder builder(0);
  builder.add_bytes(bytes);
  const auto port = input.PickValueInArray<uint16_t>({4789, 6081, 0});
  const auto source_port = input.ConsumeIntegral<uint16_t>();
  switch (input.ConsumeIntegralInRange(0, 4)) {
    case 0:
      return builder.add_udp(source_port, port).add_ipv4().add_ethernet().build();
    case 1:
      builder.add_udp(source_port, port).add_ipv4({kDestinationIpv4, kSourceIpv4});
      bytes = builder.add_bytes({3, input.ConsumeIntegral<uint8_t>(), 0, 0, 0, 0, 0, 0}).build();
      bytes.resize(input.ConsumeIntegralInRange<size_t>(4, bytes.size()));
      wire::store_big_endian(&bytes[2], wire::compute_checksum(bytes));
      return PacketBuilder(0)
          .add_bytes(bytes)
          .add_ipv4({.protocol = wire::kProtocolIcmp})
          .add_ethernet()
          .build();
    case 2:
      return builder.add_ipv4().add_ethernet().build();
    case 3:
      return builder.add_bytes({0, 1, 8, 0, 6, 4}).add_ethernet().build();
    default:
      return bytes;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "uplink.sock";
  FuzzedDataProvider input(data, size);
  const wire::FormatSet formats = input.ConsumeIntegralInRange(1, 3);
  io::Poller poller;
  Uplinks uplinks =
      io::create_uplinks({kDestinationIpv4, formats, 2, io::VhostUserUplinkConfig{{path}}});
  try {
    uplinks[0]->import_position(input.ConsumeRandomLengthString());
  } catch (const std::runtime_error&) {
    return 0;
  }
  uplinks = start_uplinks(std::move(uplinks), poller);
  TestGuest network(poller);
  network.attach_device(path);
  network.post_buffers(16);
  send_packet(*uplinks[1], make_outbound(make_frame(60), kSourceIpv4));

  for (int step = 0; step < 16 && input.remaining_bytes() > 0; ++step) {
    network.transmit_frame(make_input_frame(input));
    for (const auto& uplink : uplinks) {
      std::vector<ReceivedPacket> received;
      receive_batch(*uplink, received);
      for (const ReceivedPacket& packet : received) {
        FUZZ_CHECK(wire::has_format(formats, packet.format));
      }
      for (const datapath::UplinkError& error : uplink->receive_errors()) {
        FUZZ_CHECK(error.lane < wire::kLaneCount && to_buffer(error.quoted_payload).size() <= 520);
      }
    }
  }
  return 0;
}
