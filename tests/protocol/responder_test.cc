#include "protocol/leases/responder.h"

#include <gtest/gtest.h>

#include "protocol/leases/request_sink.h"

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using wire::kGeneve;
using wire::kVxlan;
using enum schema::Stage;

constexpr wire::FormatSet kVxlanOnly = wire::to_set(kVxlan);

class ResponderTest : public ::testing::Test {
 protected:
  void assign_stage(schema::Stage stage, bool is_finalized = false) {
    schema::Assignment assignment;
    assignment.set_stage(stage);
    assignment.set_finalized(is_finalized);
    responder.set_assignment(assignment);
  }

  /// Echoes the previous reply's cookie.
  bool request_lease(wire::Format format, wire::FormatSet sender_formats = wire::kAllFormats) {
    now += 1ms;
    const wire::ControlMessage request = {.format = format,
                                          .build_formats = sender_formats,
                                          .offered_formats = sender_formats,
                                          .cookie = cookie};
    Responder::on_request(peer, request, format, now);
    const wire::ControlMessage reply = responder.answer_lease(peer, request, now);
    cookie = reply.cookie;
    return reply.is_granted;
  }

  Time now = Time(1h);
  Responder responder{wire::kAllFormats, 1, now};
  RuntimeRecord record;
  InboundPeer peer{record, 1};
  wire::Cookie cookie;
};

TEST_F(ResponderTest, GrantsWhatTheStageAccepts) {
  for (schema::Stage stage :
       {STAGE_LEGACY, STAGE_EXPANDED, STAGE_SWITCHED, STAGE_COMMITTED, STAGE_CONTRACTED}) {
    assign_stage(stage);
    EXPECT_EQ(request_lease(kVxlan), stage != STAGE_CONTRACTED) << stage;
    EXPECT_EQ(request_lease(kGeneve), stage != STAGE_LEGACY) << stage;
  }
}

TEST_F(ResponderTest, ADelayedRequestOfAnEndedMappingDoesNotFenceItsSuccessor) {
  const auto fence_mapping = [&](uint64_t number, Time issued_at) {
    paths::SenderMapping mapping;
    mapping.set_mapping(number);
    return peer.fence_earlier_mappings(0, mapping, issued_at, now += 1ms);
  };
  InboundPaths& inbound = peer.get_worker(0, now).paths;
  paths::SenderMapping first_mapping;
  first_mapping.set_mapping(1);
  inbound.on_lease_request(first_mapping, now);
  const Time early_issue_time = now;
  ASSERT_TRUE(fence_mapping(3, now));
  const auto read_recorded_fences = [&] {
    return InboundPaths(record, 1, 0, now).get_fenced_paths();
  };
  ASSERT_EQ(read_recorded_fences(), kAllPaths);
  inbound.lift_fences(kAllPaths);
  ASSERT_EQ(read_recorded_fences(), 0);

  EXPECT_FALSE(fence_mapping(2, early_issue_time));
  EXPECT_EQ(inbound.get_fenced_paths(), 0);
  EXPECT_TRUE(fence_mapping(3, early_issue_time));
  EXPECT_TRUE(fence_mapping(4, now));
  EXPECT_EQ(inbound.get_fenced_paths(), kAllPaths);
}

TEST_F(ResponderTest, AnMappingThatWasToldToBeginIsNotFenced) {
  paths::SenderMapping mapping;
  mapping.set_mapping(2);
  mapping.set_is_unsettled(true);
  assign_stage(STAGE_LEGACY);
  wire::ControlMessage request = {.format = kGeneve, .capabilities = wire::kLocalCapabilities};
  set_payload(request, mapping);
  const Time early_issue_time = now;
  now += 1ms;
  const wire::ControlMessage reply = responder.answer_lease(peer, request, now);
  ASSERT_FALSE(reply.is_granted);
  ASSERT_FALSE(parse_payload<paths::Status>(reply).has_earlier_mapping());

  // Delayed requests of the same mapping, and of the one before it.
  mapping.set_is_recent(true);
  EXPECT_TRUE(peer.fence_earlier_mappings(0, mapping, now, now));
  mapping.set_mapping(1);
  EXPECT_FALSE(peer.fence_earlier_mappings(0, mapping, early_issue_time, now));
  EXPECT_EQ(peer.get_worker(0, now).paths.get_fenced_paths(), 0);
}

TEST_F(ResponderTest, OnlyALaterMarkerVoidsTheFenceRequestOfALossyPath) {
  const Time issued_at = now += 1ms;
  const Time sender_time(5h);
  wire::ControlMessage marker = {.type = wire::MessageType::kMarker, .incarnation = 7};
  InboundPaths& inbound = peer.get_worker(0, now).paths;
  inbound.on_request(marker, now);
  marker.nonce = to_nonce(sender_time);
  inbound.on_marker(marker, issued_at, now += 500ms);
  const auto request_fence = [&](Time requested_at) {
    paths::FenceRequest request;
    request.set_paths(1);
    request.set_lossy_paths(1);
    paths::Status status;
    inbound.fence_silent_paths(request, requested_at, issued_at, now, status);
    return inbound.get_fenced_paths() != 0;
  };
  EXPECT_FALSE(request_fence(sender_time - 1ms));
  EXPECT_TRUE(request_fence(sender_time + 1ms));
}

TEST_F(ResponderTest, AssumesThatItsPredecessorGrantedEveryFormat) {
  assign_stage(STAGE_LEGACY);
  responder.close_formats(now + kFormatCloseDelay - 1ns);
  EXPECT_TRUE(responder.accepts(peer, kGeneve));
  responder.close_formats(now + kFormatCloseDelay);
  EXPECT_FALSE(responder.accepts(peer, kGeneve));
}

TEST_F(ResponderTest, OnlyAGrantPostponesTheClose) {
  now += 1min;
  ASSERT_TRUE(request_lease(kGeneve));
  const Time grant_time = now;
  assign_stage(STAGE_LEGACY);
  ASSERT_FALSE(request_lease(kGeneve));
  EXPECT_EQ(responder.get_close_time(), grant_time + kFormatCloseDelay);
}

TEST_F(ResponderTest, ReopensVxlanForOneVxlanOnlyPeerUntilFinalize) {
  assign_stage(STAGE_CONTRACTED);
  responder.close_formats(now += kFormatCloseDelay);
  EXPECT_FALSE(request_lease(kVxlan, kVxlanOnly)) << "the request has no fresh cookie";
  EXPECT_TRUE(request_lease(kVxlan, kVxlanOnly));
  EXPECT_TRUE(responder.accepts(peer, kVxlan));
  EXPECT_FALSE(responder.accepts(InboundPeer(record, 2), kVxlan));

  assign_stage(STAGE_CONTRACTED, true);
  EXPECT_FALSE(request_lease(kVxlan, kVxlanOnly));
  responder.close_formats(now + kFormatCloseDelay);
  EXPECT_FALSE(responder.accepts(peer, kVxlan));
}

TEST(CloseDelay, CoversALeaseAndAPacketLifetimeAtTheWorstDrift) {
  // The receiver's clock is 1% fast and the sender's 1% slow.
  EXPECT_GE(kFormatCloseDelay / 1.01, kLeaseDuration / 0.99 + kMaxPacketLifetime);
}

TEST(StartDelay, AppliesOnlyToABuildThatLacksAPossiblyOpenFormat) {
  EXPECT_EQ(get_start_delay(wire::kAllFormats, std::nullopt), 0s);
  EXPECT_EQ(get_start_delay(kVxlanOnly, kVxlanOnly), 0s);
  EXPECT_EQ(get_start_delay(kVxlanOnly, wire::kAllFormats), kFormatCloseDelay);
  EXPECT_EQ(get_start_delay(kVxlanOnly, std::nullopt), kFormatCloseDelay);
}

}  // namespace
}  // namespace overlay::protocol
