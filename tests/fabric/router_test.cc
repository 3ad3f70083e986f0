#include "lab/fabric/router.h"

#include <gmock/gmock.h>

#include "lab/fabric/clock.h"
#include "tests/wire/packet_builder.h"
#include "wire/control_message.h"

namespace overlay::fabric {
namespace {

using check::WireOutcome;
using ::testing::ElementsAre;
using testing::PacketBuilder;

constexpr EndpointIndex kEndpointA = 0;
constexpr EndpointIndex kEndpointB = 1;
constexpr wire::ControlKey kKey = {1, 2, 3};
constexpr size_t kOuterSize = wire::kOuterHeaderSize + 8;

struct Delivery {
  RecordHeader header;
  Frame frame;
};

class RouterTest : public ::testing::Test, private RouterOutput {
 protected:
  wire::Ipv4Address get_address(EndpointIndex index) const {
    return config_.endpoints[index].address;
  }

  void set_rule(const char* match, const char* effect) {
    const nlohmann::json rule = {{"id", "rule"},
                                 {"match", nlohmann::json::parse(match)},
                                 {"effect", nlohmann::json::parse(effect)}};
    router_.set_rules({std::make_shared<Rule>(rule, config_)});
  }

  std::vector<Delivery> route_frame(EndpointIndex source, const Frame& frame) {
    batch_.clear();
    router_.route_frame(source, Attachment::kTap, frame, now_ns_);
    std::vector<Delivery> deliveries;
    visit_records(batch_, [&](const RecordView& record) {
      deliveries.push_back({record.get_header(), testing::to_buffer(record.get_frame())});
    });
    return deliveries;
  }

  std::vector<Delivery> send_udp(PacketBuilder payload, uint16_t source_port, uint16_t port,
                                 EndpointIndex source = kEndpointA) {
    return route_frame(source, payload.add_udp(source_port, port)
                                   .add_ipv4({get_address(source), get_address(1 - source)})
                                   .add_ethernet()
                                   .build());
  }

  std::vector<Delivery> send_tenant(wire::Format format = wire::kVxlan, uint16_t lane = 0,
                                    size_t ip_size = 200, EndpointIndex source = kEndpointA) {
    return send_udp(PacketBuilder(ip_size - kOuterSize - 1)
                        .add_bytes({0, 0, 0, 0, 0, 0, 7, 0, static_cast<uint8_t>(lane)}),
                    wire::kFirstLanePort + lane, wire::kFormatInfo[format].udp_port, source);
  }

  std::vector<Delivery> send_control(wire::MessageType type) {
    Frame frame(wire::kMaxControlFrameSize);
    frame.resize(wire::encode_control_frame({.type = type}, get_address(kEndpointA),
                                            get_address(kEndpointB), kKey, frame));
    return send_udp(PacketBuilder(0).add_bytes(frame).add_bytes({8, 0, 0, 0, 255, 255, 255, 0}),
                    wire::kFirstLanePort, wire::kFormatInfo[wire::kVxlan].udp_port);
  }

  std::vector<Delivery> send_arp_request(uint8_t last_address_byte) {
    return route_frame(kEndpointA,
                       PacketBuilder(0)
                           .add_bytes({0, 0, 0, 0, 0, 0, 10, 0, 0, last_address_byte})
                           .add_bytes({0, 1, 8, 0, 6, 4, 0, 1, 2, 0, 10, 0, 0, 1, 10, 0, 0, 1})
                           .add_ethernet()
                           .build());
  }

  bool is_authentic(const Delivery& delivery) const {
    return wire::decode_control_frame(parse_packet(delivery.frame)->inner_frame,
                                      get_address(kEndpointA), get_address(kEndpointB),
                                      std::span(&kKey, 1))
        .has_value();
  }

  /// The ICMP message of the only delivery, which must go to the first endpoint.
  static Frame extract_icmp(const std::vector<Delivery>& deliveries) {
    EXPECT_EQ(deliveries.size(), 1);
    EXPECT_EQ(deliveries.at(0).header.destination, kEndpointA);
    const auto packet = std::span(deliveries.at(0).frame).subspan(wire::kEthernetHeaderSize);
    EXPECT_TRUE(wire::parse_ipv4_header(packet));
    EXPECT_EQ(wire::compute_checksum(packet.subspan(wire::kIpv4HeaderSize)), 0);
    return testing::to_buffer(packet.subspan(wire::kIpv4HeaderSize));
  }

  Config config_ = parse_config(R"({"version": 1, "control_socket": "s", "output_directory": "o",
      "paths": [{"delay_us": 50}, {"delay_us": 200}, {"delay_us": 500}],
      "endpoints": [{"name": "a", "address": "10.0.0.1", "namespace": "n"},
                    {"name": "b", "address": "10.0.0.2", "namespace": "m"}]})"_json);
  Counters counters_;
  Router router_{config_, 0, counters_, *this};
  int64_t now_ns_ = 1000 * kMillisecond;
  std::vector<uint32_t> path_mtus_;
  std::vector<WireOutcome> drops_;
  size_t notification_count_ = 0;

 private:
  RecordBatch& get_batch(EndpointIndex) override { return batch_; }
  void on_path_selected(const RoutedPacket&, uint32_t mtu) override { path_mtus_.push_back(mtu); }
  void on_packet_dropped(const RoutedPacket&, WireOutcome outcome) override {
    drops_.push_back(outcome);
  }
  void on_rule_matched(const Rule&, const RoutedPacket&) override { ++notification_count_; }

  RecordBatch batch_;
};

TEST_F(RouterTest, LanesSpreadOverAllPathsAndKeepTheirPath) {
  std::map<int64_t, int> lanes_by_delay;
  for (uint16_t lane = 0; lane < 300; ++lane) {
    const int64_t due_ns = send_tenant(wire::kVxlan, lane).at(0).header.due_ns;
    EXPECT_EQ(send_tenant(wire::kVxlan, lane, 900).at(0).header.due_ns, due_ns);
    ++lanes_by_delay[(due_ns - now_ns_) / kMicrosecond];
  }
  const auto has_share = ::testing::Gt(70);
  EXPECT_THAT(lanes_by_delay,
              ElementsAre(::testing::Pair(50, has_share), ::testing::Pair(200, has_share),
                          ::testing::Pair(500, has_share)));
}

TEST_F(RouterTest, PathStaysFifoWhenItsDelayFalls) {
  set_rule("{}", R"({"delay_us": 300000})");
  const int64_t slow_due_ns = send_tenant().at(0).header.due_ns;
  router_.set_rules({});
  now_ns_ += kMillisecond;
  EXPECT_EQ(send_tenant().at(0).header.due_ns, slow_due_ns);
  EXPECT_LT(send_tenant(wire::kGeneve).at(0).header.due_ns, now_ns_ + kMillisecond);
}

TEST_F(RouterTest, DelayingOtherTrafficLeavesTunnelPacketsAlone) {
  set_rule(R"({"classes": ["other"]})", R"({"extra_delay_us": 900000})");
  EXPECT_GE(send_udp(PacketBuilder(50), 1, 2).at(0).header.due_ns, now_ns_ + 900 * kMillisecond);
  EXPECT_LT(send_tenant().at(0).header.due_ns, now_ns_ + kMillisecond);
}

TEST_F(RouterTest, CutAppliesToOneDirectionUnlessBothAreRequested) {
  set_rule(R"({"sources": ["a"], "destinations": ["b"]})", R"({"drop": true})");
  EXPECT_TRUE(send_tenant().empty());
  EXPECT_EQ(send_tenant(wire::kVxlan, 0, 200, kEndpointB).size(), 1);
  set_rule(R"({"sources": ["a"], "destinations": ["b"], "both_directions": true})",
           R"({"drop": true})");
  EXPECT_TRUE(send_tenant(wire::kVxlan, 0, 200, kEndpointB).empty());
  EXPECT_THAT(drops_, ElementsAre(WireOutcome::kDroppedByRule, WireOutcome::kDroppedByRule));
}

TEST_F(RouterTest, RejectedPortAnswersWithPortUnreachable) {
  set_rule(R"({"format": "geneve"})", R"({"reject": true})");
  EXPECT_EQ(send_tenant().at(0).header.destination, kEndpointB);
  const Frame message = extract_icmp(send_tenant(wire::kGeneve));
  EXPECT_THAT(std::span(message).first(2), ElementsAre(3, 3));
}

TEST_F(RouterTest, RejectingEverythingDoesNotLoop) {
  set_rule("{}", R"({"reject": true})");
  EXPECT_TRUE(send_tenant().empty());
}

TEST_F(RouterTest, PacketOverTheMtuIsDroppedWithOrWithoutIcmp) {
  set_rule("{}", R"({"mtu": 1400})");
  EXPECT_EQ(send_tenant(wire::kVxlan, 0, 1400).size(), 1);
  EXPECT_THAT(path_mtus_, ElementsAre(1400));
  const Frame message = extract_icmp(send_tenant(wire::kVxlan, 0, 1401));
  EXPECT_THAT(std::span(message).first(2), ElementsAre(3, 4));
  EXPECT_EQ(wire::load_big_endian<uint16_t>(&message[6]), 1400);
  set_rule("{}", R"({"mtu": 1400, "icmp": false})");
  EXPECT_TRUE(send_tenant(wire::kVxlan, 0, 1401).empty());
  EXPECT_THAT(drops_, ElementsAre(WireOutcome::kTooBig, WireOutcome::kTooBig));
}

TEST_F(RouterTest, EcnIsRewrittenOnlyForMatchingCodepoints) {
  const auto get_traffic_class = [&] {
    const Frame frame = send_tenant().at(0).frame;
    return wire::parse_ipv4_header(std::span(frame).subspan(wire::kEthernetHeaderSize))
        .value()
        .traffic_class;
  };
  set_rule(R"({"ecn": ["ect0", "ect1"]})", R"({"set_ecn": "ce"})");
  EXPECT_EQ(get_traffic_class(), 0b00);
  set_rule(R"({"ecn": ["not_ect"]})", R"({"set_ecn": "ect0"})");
  EXPECT_EQ(get_traffic_class(), 0b10);
}

TEST_F(RouterTest, PathMtuIsReportedForDroppedAndForwardedPackets) {
  set_rule("{}", R"({"mtu": 1400, "icmp": false})");
  EXPECT_TRUE(send_tenant(wire::kVxlan, 0, 1401).empty());
  router_.set_rules({});
  EXPECT_EQ(send_tenant().size(), 1);
  EXPECT_THAT(path_mtus_, ElementsAre(1400, 1600));
}

TEST_F(RouterTest, SkipCountAndLimitSelectOneMarker) {
  set_rule(R"({"messages": ["marker"], "skip_count": 1, "limit": 1})",
           R"({"drop": true, "notify": true})");
  EXPECT_EQ(send_tenant().size(), 1);
  EXPECT_EQ(send_control(wire::MessageType::kLeaseRequest).size(), 1);
  for (const size_t expected_count : {1, 0, 1}) {
    EXPECT_EQ(send_control(wire::MessageType::kMarker).size(), expected_count);
  }
  EXPECT_EQ(notification_count_, 1);
  EXPECT_EQ(counters_.to_json()["control_packets_by_message"]["marker"], 3);
}

TEST_F(RouterTest, ProbabilitySetsTheShareOfLostPackets) {
  set_rule(R"({"probability": 0.25})", R"({"drop": true})");
  for (int count = 0; count < 4000; ++count) {
    send_tenant();
  }
  EXPECT_NEAR(drops_.size(), 1000, 150);
}

TEST_F(RouterTest, FormatSwitchIsSeenPerLane) {
  set_rule(R"({"is_format_switch": true, "limit": 9})", R"({"notify": true})");
  send_tenant(wire::kVxlan, 0);
  send_tenant(wire::kGeneve, 1);
  EXPECT_EQ(notification_count_, 0);
  send_tenant(wire::kGeneve, 0);
  send_tenant(wire::kGeneve, 0);
  EXPECT_EQ(notification_count_, 1);
}

TEST_F(RouterTest, ForgeryIsInvalidWhileDuplicateAndReplayAreAuthentic) {
  set_rule(R"({"classes": ["control"]})",
           R"({"forge": true, "duplicate": true, "replay_after_ms": 4000})");
  for (int count = 0; count < 200; ++count) {
    const auto deliveries = send_control(wire::MessageType::kLeaseRequest);
    ASSERT_EQ(deliveries.size(), 4);
    EXPECT_FALSE(is_authentic(deliveries[0]));
    EXPECT_TRUE(is_authentic(deliveries[1]));
    EXPECT_EQ(deliveries[2].frame, deliveries[1].frame);
    EXPECT_EQ(deliveries[2].header.kind, RecordKind::kTunnelCopy);
    EXPECT_EQ(deliveries[3].header.due_ns, deliveries[1].header.due_ns + 4 * kSecond);
  }
}

TEST_F(RouterTest, ForgedIcmpQuotesTheHeadersButNotThePayload) {
  set_rule("{}", R"({"forge_icmp": "port_unreachable"})");
  const auto deliveries = send_tenant();
  ASSERT_EQ(deliveries.size(), 2);
  const Frame quote = testing::to_buffer(wire::Bytes(extract_icmp({deliveries[1]})).subspan(8));
  const auto original = std::span(deliveries[0].frame).subspan(wire::kEthernetHeaderSize);
  EXPECT_EQ(std::ranges::mismatch(quote, original).in1 - quote.begin(),
            kOuterSize + wire::kEthernetHeaderSize);
}

TEST_F(RouterTest, ArpIsAnsweredOnlyForALiveEndpoint) {
  EXPECT_EQ(wire::load_mac(&send_arp_request(2).at(0).frame[22]), 0x02000A000002);
  EXPECT_TRUE(send_arp_request(3).empty());
  set_rule(R"({"destinations": ["b"], "classes": ["arp"]})", R"({"drop": true})");
  EXPECT_TRUE(send_arp_request(2).empty());
}

TEST_F(RouterTest, TruncatedFrameIsIgnored) {
  const Frame frame = send_tenant().at(0).frame;
  for (size_t size = 0; size < frame.size(); ++size) {
    EXPECT_TRUE(route_frame(kEndpointA, Frame(frame.begin(), frame.begin() + size)).empty());
  }
}

}  // namespace
}  // namespace overlay::fabric
