#include "datapath/neighbors/neighbor_requests.h"

#include <gmock/gmock.h>

#include "tests/datapath/test_fleet.h"

namespace overlay::testing {
namespace {

using datapath::NeighborRequests;
using datapath::NeighborTable;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr int kHostCount = 20;
constexpr Duration kDeliveryTime = 20ms;
constexpr uint8_t kSharedAddress = 200;

enum class Family : uint8_t { kIpv4, kIpv6 };

/// An address is given by its last byte, and 0 is the unspecified one.
Buffer make_address(Family family, uint8_t number) {
  Buffer address(family == Family::kIpv4 ? 4 : 16);
  address.front() = number != 0 ? 10 : 0;
  address.back() = number;
  return address;
}

/// A request if `destination` is a group address, and else a reply.
Buffer make_message(Family family, wire::MacAddress destination, wire::MacAddress source,
                    uint8_t claimed, uint8_t target) {
  const bool is_request = wire::is_multicast(destination);
  if (family == Family::kIpv4) {
    Buffer source_mac(6);
    wire::store_mac(source_mac.data(), source);
    return PacketBuilder(0)
        .add_bytes(make_address(family, target))
        .add_bytes(Buffer(6))
        .add_bytes(make_address(family, claimed))
        .add_bytes(source_mac)
        .add_bytes({0, 1, 8, 0, 6, 4, 0, static_cast<uint8_t>(is_request ? 1 : 2)})
        .add_ethernet(destination, source)
        .build();
  }
  Ipv6Fields fields = {.next_header = wire::kProtocolIcmpv6};
  std::ranges::copy(make_address(family, claimed), fields.source.begin());
  const bool is_solicitation = is_request && claimed != target;
  return PacketBuilder(0)
      .add_bytes(make_address(family, is_solicitation ? target : claimed))
      .add_bytes({is_solicitation ? wire::kIcmpv6Solicitation : wire::kIcmpv6Advertisement, 0, 0, 0,
                  0, 0, 0, 0})
      .add_ipv6(fields)
      .add_ethernet(destination, source)
      .build();
}

/// The VM of host N has the tag N and has announced the address N + 1.
class NeighborRequestsTest : public ::testing::TestWithParam<Family> {
 protected:
  NeighborRequestsTest() {
    for (int host = 0; host < kHostCount; ++host) {
      vms_.push_back(&fleet_.add_vm(host, {static_cast<uint32_t>(host)}));
    }
    for (int host = 0; host < kHostCount; ++host) {
      send_request(*vms_[host], host + 1, host + 1);
    }
    fleet_.advance(10s);
    take_receivers();
  }

  void send_frame(TestVm& vm, Buffer frame) {
    fleet_.send_frame(vm, std::move(frame));
    while (fleet_.get_engine(vm.host).has_unsent_frames(vm.port_id)) {
      fleet_.get_engine(vm.host).poll_port(vm.port_id);
    }
    fleet_.advance(kDeliveryTime);
  }

  void send_request(TestVm& vm, uint8_t claimed, uint8_t target) {
    send_frame(vm, make_message(GetParam(), wire::kBroadcastMac, vm.mac, claimed, target));
  }

  void send_reply(TestVm& vm, uint8_t claimed) {
    send_frame(vm, make_message(GetParam(), vms_[0]->mac, vm.mac, claimed, 1));
    vms_[0]->received_frames.clear();
  }

  /// Returns an index into `vms_` for each frame that was received since the last call.
  std::vector<int> take_receivers() {
    std::vector<int> indexes;
    for (int index = 0; index < std::ssize(vms_); ++index) {
      indexes.insert(indexes.end(), std::exchange(vms_[index]->received_frames, {}).size(), index);
    }
    return indexes;
  }

  std::vector<int> list_vms_except(std::initializer_list<int> excluded) const {
    std::vector<int> indexes(vms_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::erase_if(indexes, [&](int index) { return std::ranges::count(excluded, index) != 0; });
    return indexes;
  }

  TestFleet fleet_{kHostCount, schema::STAGE_SWITCHED};
  std::vector<TestVm*> vms_;
};

TEST_P(NeighborRequestsTest, KnownAddressIsAskedOfItsHostAlone) {
  fleet_.sent_datagrams.clear();
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(vms_[5]->received_frames,
              ElementsAre(make_message(GetParam(), wire::kBroadcastMac, vms_[0]->mac, 1, 6)));
  EXPECT_THAT(take_receivers(), ElementsAre(5));
  send_reply(*vms_[5], 6);
  fleet_.advance(10s);
  EXPECT_THAT(take_receivers(), IsEmpty());
  // The request and the reply each have a lease exchange before and after them.
  EXPECT_LE(fleet_.sent_datagrams.size(), 10);
  EXPECT_EQ(fleet_.get_counter(0, datapath::kNeighborRequestsDirected), 1);
}

TEST_P(NeighborRequestsTest, UnknownAddressIsFloodedAndLearnedFromItsAnswer) {
  send_request(*vms_[0], 1, kSharedAddress);
  EXPECT_EQ(take_receivers(), list_vms_except({0}));
  send_reply(*vms_[7], kSharedAddress);
  send_request(*vms_[0], 1, kSharedAddress);
  EXPECT_THAT(take_receivers(), ElementsAre(7));
}

TEST_P(NeighborRequestsTest, UnansweredRequestReachesEveryOtherVmOnce) {
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(take_receivers(), ElementsAre(5));
  fleet_.advance(NeighborRequests::kAnswerTimeout);
  EXPECT_EQ(take_receivers(), list_vms_except({0, 5}));
  EXPECT_EQ(fleet_.get_counter(0, datapath::kNeighborRequestsUnanswered), 1);
  // The address has changed its VM without an announcement.
  send_reply(*vms_[9], 6);
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(take_receivers(), ElementsAre(9));
}

TEST_P(NeighborRequestsTest, RepeatedRequestIsFloodedInPlaceOfTheFirst) {
  send_request(*vms_[0], 1, 6);
  take_receivers();
  send_request(*vms_[0], 1, 6);
  fleet_.advance(1s);
  EXPECT_EQ(take_receivers(), list_vms_except({0}));
}

TEST_P(NeighborRequestsTest, EveryAnnouncementIsFloodedAndChangesTheOwner) {
  for (const int owner : {3, 3, 4}) {
    send_request(*vms_[owner], kSharedAddress, kSharedAddress);
    EXPECT_EQ(take_receivers(), list_vms_except({owner}));
    send_request(*vms_[0], 1, kSharedAddress);
    EXPECT_THAT(take_receivers(), ElementsAre(owner));
    send_reply(*vms_[owner], kSharedAddress);
  }
}

TEST_P(NeighborRequestsTest, ProbeForADuplicateIsFloodedAndClaimsNothing) {
  send_request(*vms_[1], 0, 6);
  EXPECT_EQ(take_receivers(), list_vms_except({1}));
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(take_receivers(), ElementsAre(5));
}

TEST_P(NeighborRequestsTest, FirstRequestFromATakenAddressIsFlooded) {
  for (const int claimer : {0, 1, 0}) {
    send_request(*vms_[claimer], kSharedAddress, 6);
    EXPECT_EQ(take_receivers(), list_vms_except({claimer}));
    send_request(*vms_[claimer], kSharedAddress, 7 + claimer);
    EXPECT_THAT(take_receivers(), ElementsAre(6 + claimer));
    send_frame(*vms_[6 + claimer], make_message(GetParam(), vms_[claimer]->mac,
                                                vms_[6 + claimer]->mac, 7 + claimer, 1));
    take_receivers();
  }
}

TEST_P(NeighborRequestsTest, LateFloodDoesNotUndoAFailoverOfTheSendersAddress) {
  send_request(*vms_[0], 1, 6);
  send_request(*vms_[2], 1, 1);
  take_receivers();
  fleet_.advance(1s);
  EXPECT_THAT(take_receivers(), IsEmpty());
}

TEST_P(NeighborRequestsTest, DeniedVmCannotKeepARequestFromTheOwner) {
  schema::Network network;
  schema::Rule& rule = *network.add_rules();
  rule.set_source_tag(8);
  rule.set_destination_tag(0);
  fleet_.set_network(kVni, network);
  send_request(*vms_[8], 6, 6);
  take_receivers();
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(take_receivers(), ElementsAre(8));
  send_frame(*vms_[8], make_message(GetParam(), vms_[0]->mac, vms_[8]->mac, 6, 1));
  fleet_.advance(NeighborRequests::kAnswerTimeout);
  EXPECT_EQ(take_receivers(), list_vms_except({0, 8}));
}

TEST_P(NeighborRequestsTest, ClaimInAnotherNetworkChangesNothing) {
  fleet_.set_network(kVni + 1);
  fleet_.add_vm(0, {}, kVni + 1, vms_[0]->mac);
  send_request(fleet_.add_vm(9, {}, kVni + 1, vms_[9]->mac), 6, 6);
  send_request(*vms_[0], 1, 6);
  EXPECT_THAT(take_receivers(), ElementsAre(5));
}

TEST_P(NeighborRequestsTest, LocalOwnerNeedsNoPacket) {
  TestVm& owner = *vms_.emplace_back(&fleet_.add_vm(0));
  send_request(owner, kSharedAddress, kSharedAddress);
  fleet_.advance(10s);
  take_receivers();
  fleet_.sent_datagrams.clear();
  send_request(*vms_[0], 1, kSharedAddress);
  EXPECT_THAT(take_receivers(), ElementsAre(kHostCount));
  send_reply(owner, kSharedAddress);
  fleet_.advance(1s);
  EXPECT_THAT(fleet_.sent_datagrams, IsEmpty());
}

TEST_P(NeighborRequestsTest, RequestForARemovedVmIsFlooded) {
  schema::TableUpdate update;
  schema::VmKey& key = *update.add_removed_vms();
  key.set_vni(kVni);
  key.set_mac(vms_[5]->mac);
  fleet_.apply_tables(update);
  send_request(*vms_[0], 1, 6);
  EXPECT_EQ(take_receivers(), list_vms_except({0, 5}));
}

TEST_P(NeighborRequestsTest, SmallNetworkGetsEveryRequest) {
  fleet_.set_network(kVni + 1);
  vms_.clear();
  for (size_t host = 0; host <= NeighborRequests::kMaxFloodedHostCount; ++host) {
    vms_.push_back(&fleet_.add_vm(static_cast<int>(host), {}, kVni + 1));
  }
  send_request(*vms_[0], 1, 1);
  send_request(*vms_[5], 6, 6);
  take_receivers();
  send_request(*vms_[0], 1, 6);
  EXPECT_EQ(take_receivers(), list_vms_except({0}));
}

TEST_P(NeighborRequestsTest, TruncatedMessageIsNotParsed) {
  const Buffer frame = make_message(GetParam(), wire::kBroadcastMac, kSourceMac, 1, 2);
  EXPECT_TRUE(wire::parse_neighbor_message(frame));
  for (size_t size = wire::kEthernetHeaderSize; size < frame.size(); ++size) {
    EXPECT_FALSE(wire::parse_neighbor_message(to_buffer(wire::Bytes(frame).first(size)))) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(, NeighborRequestsTest, ::testing::Values(Family::kIpv4, Family::kIpv6));

wire::NeighborAddress make_ipv4_address(uint32_t value) {
  Buffer bytes(4);
  wire::store_big_endian(bytes.data(), value);
  return wire::make_neighbor_address(bytes);
}

TEST(NeighborTable, SnapshotAddsListedAddressesAndKeepsLearnedOnes) {
  NeighborTable table;
  table.set_owner(kVni, make_ipv4_address(0x0A000002), {.vm = 9}, 2);
  table.set_owner(kVni + 1, make_ipv4_address(0x0A000001), {.vm = 9}, 2);
  schema::TableUpdate update;
  update.set_is_snapshot(true);
  update.add_networks()->set_vni(kVni);
  for (const char* address : {"10.0.0.1", "10.0.0.2", "a00::3", ""}) {
    schema::Vm& vm = *update.add_vms();
    vm.set_vni(kVni);
    vm.set_mac(update.vms_size());
    vm.set_ip(address);
  }
  table.follow_update(update);
  EXPECT_EQ(table.find_owner(kVni, make_ipv4_address(0x0A000001)).vm, 1);
  EXPECT_EQ(table.find_owner(kVni, make_ipv4_address(0x0A000002)).vm, 9);
  EXPECT_EQ(table.find_owner(kVni, wire::make_neighbor_address(make_address(Family::kIpv6, 3))).vm,
            3);
  EXPECT_EQ(table.find_owner(kVni + 1, make_ipv4_address(0x0A000001)).vm, 0);
}

TEST(NeighborTable, ManyClaimsEvictOnlyUnusedEntriesOfTheirNetwork) {
  NeighborTable table;
  table.set_owner(kVni + 1, make_ipv4_address(1), {.vm = 1}, 1);
  for (uint32_t value = 1; value < 10'000; ++value) {
    table.set_owner(kVni, make_ipv4_address(value), {.vm = value}, 1);
    ASSERT_EQ(table.find_owner(kVni, make_ipv4_address(1)).vm, 1);
  }
  EXPECT_EQ(table.find_owner(kVni, make_ipv4_address(9'000)).vm, 0);
  EXPECT_EQ(table.find_owner(kVni + 1, make_ipv4_address(1)).vm, 1);
}

}  // namespace
}  // namespace overlay::testing
