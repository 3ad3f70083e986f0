// Feeds live engines guest frames, tunnel packets, ICMP errors and signed control messages with
// arbitrary fields. A VM of another tenant with the same MAC address must receive nothing.
#include <fuzzer/FuzzedDataProvider.h>

#include "tests/fuzz/engine_fixture.h"

namespace overlay::testing {
namespace {

Buffer consume_bytes(FuzzedDataProvider& input) {
  Buffer bytes = input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>());
  if (input.ConsumeBool()) {
    bytes.resize(input.ConsumeIntegralInRange<size_t>(0, 10000));
  }
  return bytes;
}

/// Usually between known VMs, so that it gets past the lookups.
Buffer consume_frame(FuzzedDataProvider& input, const EngineFixture& fixture) {
  const auto consume_mac = [&] {
    const wire::MacAddress group_bit =
        input.ConsumeIntegral<uint8_t>() > 200 ? wire::MacAddress{1} << 40 : 0;
    return input.PickValueInArray({fixture.local.mac, fixture.stalled.mac, fixture.remote.mac,
                                   fixture.moving.mac, wire::kBroadcastMac}) |
           group_bit;
  };
  PacketBuilder builder(0);
  builder.add_bytes(consume_bytes(input));
  if (input.ConsumeBool()) {
    builder.add_ipv4({.protocol = input.ConsumeIntegral<uint8_t>(),
                      .fragment_field = input.ConsumeIntegral<uint16_t>()});
  } else if (input.ConsumeBool()) {
    builder.add_ipv6({.next_header = input.ConsumeIntegral<uint8_t>()});
  }
  const wire::MacAddress destination = consume_mac();
  return builder.add_ethernet(destination, consume_mac()).build();
}

/// Changes bytes of a message that an engine sent, and signs it again.
void mutate_message(FuzzedDataProvider& input, Datagram& datagram) {
  std::optional<wire::ControlMessage> message = datagram.decode_message();
  if (!message) {
    return;
  }
  const auto mutate = [&]<typename Integer>(Integer& field) {
    if (input.ConsumeIntegral<uint8_t>() > 200) {
      field = input.ConsumeIntegral<Integer>();
    }
  };
  message->type = static_cast<wire::MessageType>(input.ConsumeIntegralInRange(0, 8));
  // The third value is a format of a later release.
  message->format = static_cast<wire::Format>(input.ConsumeIntegralInRange(0, 2));
  message->reply_format = static_cast<wire::Format>(input.ConsumeIntegralInRange(0, 2));
  message->is_granted = input.ConsumeBool();
  message->is_unmanaged = input.ConsumeBool();
  for (uint8_t* field :
       {&message->lane, &message->worker, &message->build_formats, &message->offered_formats,
        &message->open_formats, &message->max_tag_count}) {
    mutate(*field);
  }
  mutate(message->probe_size);
  mutate(message->nonce);
  mutate(message->cookie.time_ns);
  Buffer frame(wire::kMaxControlFrameSize);
  frame.resize(wire::encode_control_frame(*message, get_address(datagram.source),
                                          get_address(datagram.destination), kKey, frame));
  datagram.payload = encapsulate_frame(0, 0, datagram.format, wire::kManagementVni, frame).payload;
}

void run_step(FuzzedDataProvider& input, EngineFixture& fixture) {
  TestFleet& fleet = fixture.fleet;
  Datagram datagram =
      fleet
          .sent_datagrams[input.ConsumeIntegralInRange<size_t>(0, fleet.sent_datagrams.size() - 1)];
  switch (input.ConsumeIntegralInRange(0, 6)) {
    case 0:
      fleet.send_frame(fixture.local, consume_frame(input, fixture));
      break;
    case 1:
      fleet.send_frame(fixture.remote, consume_bytes(input));
      break;
    case 2:
      datagram.payload =
          encapsulate_frame(0, 0, datagram.format, kVni, consume_frame(input, fixture), {1})
              .payload;
      datagram.source_port = input.ConsumeIntegral<uint16_t>();
      datagram.ecn = input.ConsumeIntegralInRange(0, 3);
      fleet.inject_datagram(datagram);
      break;
    case 3:
      datagram.payload = consume_bytes(input);
      if (datagram.decode_header().vni != kVni + 1) {
        fleet.inject_datagram(datagram);
      }
      break;
    case 4:
      mutate_message(input, datagram);
      fleet.inject_datagram(datagram);
      break;
    case 5:
      mutate_message(input, datagram);
      datagram.payload.resize(
          std::min<size_t>(datagram.payload.size(), input.ConsumeIntegral<uint8_t>()));
      fleet.inject_error(input.PickValueInArray({datapath::UplinkError::Kind::kPortUnreachable,
                                                 datapath::UplinkError::Kind::kTooBig}),
                         datagram);
      break;
    default:
      fleet.advance(input.PickValueInArray<Duration>({100us, 40ms, 1100ms}));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr int kMaxStepCount = 32;
  EngineFixture fixture;
  fixture.fleet.set_network(kVni + 1);
  const TestVm& other_tenant = fixture.fleet.add_vm(1, {}, kVni + 1, fixture.remote.mac);
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < kMaxStepCount && input.remaining_bytes() != 0; ++step) {
    run_step(input, fixture);
  }
  fixture.fleet.advance(1ms);
  FUZZ_CHECK(other_tenant.received_frames.empty());
  return 0;
}

}  // namespace overlay::testing
