#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/datapath/test_fleet.h"

namespace overlay::testing {

using datapath::Counter;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using wire::kGeneve;
using wire::kVxlan;
using wire::MessageType;
using enum schema::Stage;

/// A sender with 15 tags on host 0 and a receiver on host 1. Host 2 has no VM.
template <schema::Stage kStage>
class PairTest : public ::testing::Test {
 protected:
  void set_loss_repair(bool is_enabled) {
    schema::Network network;
    network.set_loss_repair(is_enabled);
    fleet.set_network(kVni, network);
  }

  /// Sends the flow's next frame and returns it.
  Buffer send_frame(size_t packet_size = 100, const Ipv4Fields& fields = {}) {
    sent_frames.push_back(sender.make_frame(receiver.mac, packet_size, sent_frames.size(), fields));
    fleet.send_frame(sender, sent_frames.back());
    return sent_frames.back();
  }

  void send_stream(Duration duration, Duration interval, size_t packet_size = 100) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(interval)) {
      send_frame(packet_size);
    }
  }

  std::vector<Datagram> find_messages(MessageType type) const {
    return find_datagrams([&](const Datagram& datagram) { return datagram.is_message(type); });
  }

  std::vector<Datagram> find_tenant_frames(wire::Format format) const {
    return find_datagrams([&](const Datagram& datagram) {
      return datagram.format == format && datagram.is_tenant_frame();
    });
  }

  std::vector<Datagram> find_datagrams(
      const std::function<bool(const Datagram&)>& predicate) const {
    std::vector<Datagram> datagrams;
    std::ranges::copy_if(fleet.sent_datagrams, std::back_inserter(datagrams), predicate);
    return datagrams;
  }

  /// Every frame arrived once and in order.
  void expect_all_delivered() {
    fleet.advance(1s);
    EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
    EXPECT_TRUE(receiver.received_frames == sent_frames);
  }

  TestFleet fleet{3, kStage};
  TestVm& sender = fleet.add_vm(0, std::vector<uint32_t>(15, 7));
  TestVm& receiver = fleet.add_vm(1);
  TestLink& forward_link = fleet.get_link(0, 1);
  TestLink& return_link = fleet.get_link(1, 0);
  std::vector<Buffer> sent_frames;
};

}  // namespace overlay::testing
