#include "datapath/transport/offloaded_paths.h"

#include <gtest/gtest.h>

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

constexpr protocol::PathId kPath = 3;

struct FakeClassifier : ReceiveOffload {
  void grant_paths(wire::Ipv4Address, uint8_t, protocol::PathSet) override {}
  bool is_revocation_complete(wire::Ipv4Address, uint8_t) override { return true; }
  OffloadedDeliveries read_deliveries(wire::Ipv4Address, uint8_t, protocol::PathId path) override {
    return path == kPath ? deliveries : OffloadedDeliveries{};
  }
  OffloadedReceipts read_receipts(wire::Ipv4Address, uint8_t, protocol::PathId) override {
    return {};
  }

  OffloadedDeliveries deliveries;
};

TEST(OffloadedPaths, CountContinuesWhenTheClassifierIsReplaced) {
  protocol::Time now(1h);
  protocol::RuntimeRecord record;
  protocol::InboundPeer peer(record, 1);
  FakeClassifier classifier;
  const auto collect_count = [&] {
    now += 10ms;
    OffloadedPaths(&classifier, peer, 0, now).collect_deliveries();
    return peer.get_worker(0, now).paths.get_last_frame(kPath).count;
  };
  const uint32_t initial_count = collect_count();

  classifier.deliveries = {.frame_count = 100, .last_delivered_at = now, .last_frame_size = 64};
  EXPECT_EQ(collect_count(), initial_count + 100);
  classifier.deliveries = {};
  EXPECT_EQ(collect_count(), initial_count + 100);
  classifier.deliveries = {.frame_count = 5, .last_delivered_at = now, .last_frame_size = 64};
  EXPECT_EQ(collect_count(), initial_count + 105);
}

TEST(OffloadedPaths, FrameAfterATakeOverRemainsTheLastOne) {
  const protocol::Time taken_over_at(1h);
  protocol::RuntimeRecord record;
  protocol::InboundPeer peer(record, 1);
  protocol::InboundPaths& paths = peer.get_worker(0, taken_over_at).paths;
  paths.on_request({.capabilities = wire::kLocalCapabilities}, taken_over_at);
  FakeClassifier classifier;
  OffloadedPaths(&classifier, peer, 0, taken_over_at).collect_deliveries();
  const protocol::Time now = taken_over_at + 100ms;
  classifier.deliveries = {
      .frame_count = 1, .last_delivered_at = now - 50ms, .last_frame_size = 64};
  OffloadedPaths(&classifier, peer, 0, now).collect_deliveries();
  const uint32_t count = paths.get_last_frame(kPath).count;

  peer.on_kernel_frames(taken_over_at, now);
  EXPECT_EQ(paths.get_identified_paths(), protocol::to_path_set(kPath));
  EXPECT_NE(paths.get_last_frame(kPath).count, count);
  peer.on_kernel_frames(now, now);
  EXPECT_EQ(paths.get_identified_paths(), 0U);
}

}  // namespace
}  // namespace overlay::datapath
