#include "protocol/transport/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using Authentication = PairTest<STAGE_SWITCHED>;
using ErrorKind = datapath::UplinkError::Kind;

TEST_F(Authentication, AGrantSignedWithAnotherKeyIsIgnored) {
  fleet.get_engine(1).set_control_keys({{9}, kKey});
  send_frame();
  fleet.advance(1s);
  EXPECT_THAT(receiver.received_frames, IsEmpty());
  EXPECT_GT(fleet.get_counter(0, Counter::kDropControlInvalid), 0);

  fleet.get_engine(0).set_control_keys({kKey, {9}});
  expect_all_delivered();
}

TEST_F(Authentication, AReplayedGrantGivesNoNewLease) {
  send_frame();
  fleet.advance(10s);
  const Datagram grant = find_messages(MessageType::kLeaseReply).at(0);
  return_link.blocked_formats = wire::kAllFormats;
  send_frame();
  fleet.inject_datagram(grant);
  fleet.advance(1s);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

TEST_F(Authentication, AGrantForAnEarlierProcessIsIgnored) {
  send_frame();
  fleet.advance(1ms);
  const Datagram grant = find_messages(MessageType::kLeaseReply).at(0);
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  return_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(MessageType::kLeaseReply);
  };
  send_frame();
  fleet.inject_datagram(grant);
  fleet.advance(1s);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

TEST_F(Authentication, ARequestReplayedFromAnotherHostOrPathGetsNoReply) {
  send_frame();
  fleet.advance(1ms);
  const Datagram request = find_messages(MessageType::kLeaseRequest).at(0);
  std::array<Datagram, 3> replays = {request, request, request};
  replays[0].source = 2;
  replays[1].destination = 2;
  ++replays[2].source_port;
  fleet.sent_datagrams.clear();
  for (const Datagram& replay : replays) {
    fleet.inject_datagram(replay);
  }
  EXPECT_THAT(fleet.sent_datagrams, IsEmpty());
}

TEST_F(Authentication, ARequestForAReplyInAnUnknownFormatIsAnsweredInItsOwn) {
  forward_link.filter = [](Datagram& datagram) {
    if (std::optional<wire::ControlMessage> message = datagram.decode_message()) {
      message->reply_format = static_cast<wire::Format>(200);
      Buffer frame(wire::kMaxControlFrameSize);
      frame.resize(
          wire::encode_control_frame(*message, get_address(0), get_address(1), kKey, frame));
      datagram.payload =
          encapsulate_frame(0, 1, datagram.format, wire::kManagementVni, frame).payload;
    }
    return true;
  };
  send_frame();
  expect_all_delivered();
}

TEST_F(Authentication, RequestsOfRelease030AndWitnessMarkersGetNoReply) {
  send_frame();
  const Datagram request = find_messages(MessageType::kLeaseRequest).at(0);
  const auto is_answered = [&](MessageType type, bool is_granted, wire::CapabilitySet omitted) {
    wire::ControlMessage message = request.decode_message().value_or(wire::ControlMessage{});
    message.type = type;
    message.is_granted = is_granted;
    message.capabilities &= ~omitted;
    Buffer frame(wire::kMaxControlFrameSize);
    frame.resize(wire::encode_control_frame(message, get_address(0), get_address(1), kKey, frame));
    Datagram datagram = request;
    datagram.payload = encapsulate_frame(0, 1, request.format, wire::kManagementVni, frame).payload;
    fleet.sent_datagrams.clear();
    fleet.inject_datagram(datagram);
    return !fleet.sent_datagrams.empty();
  };
  EXPECT_TRUE(is_answered(MessageType::kLeaseRequest, false, 0));
  EXPECT_FALSE(
      is_answered(MessageType::kLeaseRequest, false, wire::to_set(wire::Capability::kAliases)));
  EXPECT_TRUE(is_answered(MessageType::kMarker, false, 0));
  EXPECT_FALSE(is_answered(MessageType::kMarker, true, 0));
}

TEST_F(Authentication, ReplayingAWholeFallbackChangesNothing) {
  send_stream(100ms, 100us);
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(500ms, 100us);
  forward_link.blocked_formats = 0;
  send_stream(4s, 1ms);
  fleet.advance(1ms);
  ASSERT_THAT(find_messages(protocol::kPathFenceRequest), ::testing::Not(IsEmpty()));
  const std::vector<Datagram> messages = find_datagrams(std::not_fn(&Datagram::is_tenant_frame));
  sent_frames.clear();
  receiver.received_frames.clear();
  fleet.sent_datagrams.clear();
  for (const Datagram& message : messages) {
    fleet.inject_datagram(message);
    send_stream(1ms, 500us);
  }
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
  expect_all_delivered();
}

TEST_F(Authentication, ForgedIcmpErrorsNeitherLoseNorRefuseAFrame) {
  send_stream(10ms, 1ms, 1486);
  const std::vector<Datagram> quotes = fleet.sent_datagrams;
  for (int round = 0; round < 10; ++round) {
    for (const Datagram& quote : quotes) {
      fleet.inject_error(ErrorKind::kPortUnreachable, quote);
      fleet.inject_error(ErrorKind::kTooBig, quote);
      send_stream(2ms, 1ms, 1486);
    }
  }
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
  EXPECT_THAT(sender.received_frames, IsEmpty());
  expect_all_delivered();
}

TEST_F(Authentication, APortUnreachableForAnOutstandingRequestRevokesTheLease) {
  send_stream(100ms, 10ms);
  fleet.advance(100ms);
  forward_link.blocked_formats = wire::kAllFormats;
  fleet.sent_datagrams.clear();
  send_frame();
  fleet.inject_error(ErrorKind::kPortUnreachable, find_tenant_frames(kGeneve).at(0));
  fleet.inject_error(ErrorKind::kPortUnreachable, find_messages(MessageType::kLeaseRequest).at(0));
  send_stream(100ms, 10ms);
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(1));
}

}  // namespace
}  // namespace overlay::testing
