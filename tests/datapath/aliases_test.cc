// The VM that sent a frame from a further address, and the one that a frame for it is meant for.
#include "datapath/membership/revision_verifier.h"
#include "protocol/migration/move_steps.h"
#include "tests/datapath/pair_test.h"
#include "wire/address_alias.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;
using ::testing::UnorderedElementsAre;
using wire::MacAddress;

constexpr MacAddress kSharedMac = 0x00005E000107;
constexpr MacAddress kUnlistedMac = 0x02AAAAAAAAAA;
/// No packet implies this group. Without the group bit, it is the address of `client`.
constexpr MacAddress kGroupMac = 0x030000000001;
constexpr std::array kGroupMacs = {wire::kBroadcastMac, kGroupMac};
constexpr uint32_t kDeniedTag = 7;
constexpr int kClientHost = 0;
constexpr int kRouterHost = 1;
constexpr int kSpareHost = 2;

TEST(AliasMask, IsPartOfTheWireFormat) {
  EXPECT_EQ(wire::apply_alias_mask(kSharedMac, 0x020000000002, wire::AliasKind::kListedAddress),
            0xBEB79C615F4B);
}

/// `first` and `second` share a host, and only `client` has a host of its own.
class Aliases : public ::testing::TestWithParam<schema::Stage> {
 protected:
  Aliases() {
    schema::Network network;
    network.add_rules()->set_source_tag(kDeniedTag);
    fleet.set_network(kVni, network);
  }

  static schema::Vm make_entry(const TestVm& vm, const std::vector<MacAddress>& macs = {},
                               const std::vector<uint32_t>& tags = {}) {
    schema::Vm entry;
    entry.set_vni(kVni);
    entry.set_mac(vm.mac);
    entry.set_host_address(get_address(vm.host));
    entry.mutable_extra_macs()->Assign(macs.begin(), macs.end());
    entry.mutable_tags()->Assign(tags.begin(), tags.end());
    return entry;
  }

  schema::TableUpdate make_update(const schema::Vm& entry) {
    schema::TableUpdate update;
    update.set_revision(++revision);
    *update.add_vms() = entry;
    return update;
  }

  void apply_entry(const schema::Vm& entry) { fleet.apply_tables(make_update(entry)); }

  void share_address() {
    apply_entry(make_entry(first, {kSharedMac}));
    apply_entry(make_entry(second, {kSharedMac}));
  }

  void set_gateway(const TestVm& vm) {
    schema::Vm entry = make_entry(vm);
    entry.set_is_gateway(true);
    apply_entry(entry);
  }

  void remove_from_client_tables(const TestVm& vm) {
    schema::TableUpdate update;
    update.set_revision(revision);
    schema::VmKey& key = *update.add_removed_vms();
    key.set_vni(kVni);
    key.set_mac(vm.mac);
    fleet.get_engine(kClientHost).apply_tables(update);
  }

  /// Arms a move of `vm`, which lists kSharedMac, to `new_port`.
  void arm_move(const TestVm& vm) {
    schema::Vm entry = make_entry(vm, {kSharedMac});
    protocol::arm_move(entry, get_address(kSpareHost), /*is_ordered=*/true, revision + 1);
    apply_entry(entry);
    new_port.host = kSpareHost;
    new_port.guest_state = GuestState::kDetached;
    new_port.is_stalled = true;
    new_port.port_id = fleet.get_engine(kSpareHost).attach_port({kVni, vm.mac}, new_port);
  }

  void migrate_guest(TestVm& vm) {
    std::swap(vm.guest_state, new_port.guest_state);
    std::swap(vm.is_stalled, new_port.is_stalled);
    fleet.get_engine(vm.host).update_guest_state(vm.port_id);
    fleet.get_engine(kSpareHost).update_guest_state(new_port.port_id);
  }

  /// Frames of one flow, which differ in their payload.
  Buffer make_frame(MacAddress source, MacAddress destination, size_t packet_size = 100) {
    Buffer frame = client.make_frame(destination, packet_size, ++frame_count);
    wire::store_mac(&frame[6], source);
    return frame;
  }

  /// Returns the VMs that received `frame`, once for each copy.
  std::vector<const TestVm*> collect_receivers(const Buffer& frame) {
    fleet.advance(300ms);
    std::vector<const TestVm*> receivers;
    for (TestVm* vm : {&client, &first, &second, &new_port}) {
      for (const Buffer& received : std::exchange(vm->received_frames, {})) {
        EXPECT_EQ(received, frame);
        receivers.push_back(vm);
      }
    }
    return receivers;
  }

  std::vector<const TestVm*> send_between(TestVm& vm, MacAddress source, MacAddress destination,
                                          size_t packet_size = 100) {
    const Buffer frame = make_frame(source, destination, packet_size);
    fleet.send_frame(vm, frame);
    return collect_receivers(frame);
  }

  std::vector<const TestVm*> send_from_kernel(int source_host, int destination_host,
                                              MacAddress source, MacAddress destination) {
    const Buffer frame = make_frame(source, destination);
    Datagram datagram = encapsulate_frame(source_host, destination_host, kVxlan, kVni, frame);
    datagram.source_port = 40000;
    fleet.inject_datagram(datagram);
    return collect_receivers(frame);
  }

  /// How many copies of a unicast frame and of one for each of kGroupMacs reach `client`.
  size_t count_client_copies(TestVm& vm, MacAddress source) {
    size_t count = 0;
    for (const MacAddress destination : {client.mac, kGroupMacs[0], kGroupMacs[1]}) {
      count += std::ranges::count(send_between(vm, source, destination), &client);
    }
    return count;
  }

  TestVm new_port;
  TestFleet fleet{3, GetParam()};
  TestVm& client = fleet.add_vm(kClientHost);
  TestVm& first = fleet.add_vm(kRouterHost);
  TestVm& second = fleet.add_vm(kRouterHost);
  uint64_t revision = 0;
  uint8_t frame_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Formats, Aliases, ::testing::Values(STAGE_LEGACY, STAGE_SWITCHED));

TEST_P(Aliases, RulesJudgeTheSenderOfASharedAddress) {
  for (const auto& [denied, allowed] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    apply_entry(make_entry(*denied, {kSharedMac}, {kDeniedTag}));
    apply_entry(make_entry(*allowed, {kSharedMac}));
    EXPECT_EQ(count_client_copies(*denied, kSharedMac), 0);
    EXPECT_EQ(count_client_copies(*allowed, kSharedMac), 3);
  }
}

TEST_P(Aliases, AVmThatTheReceiverDoesNotListIsNotTakenForTheGateway) {
  set_gateway(first);
  apply_entry(make_entry(second, {kSharedMac}));
  remove_from_client_tables(second);
  EXPECT_EQ(count_client_copies(second, second.mac), 0);
  EXPECT_EQ(count_client_copies(second, kSharedMac), 0);
  EXPECT_EQ(count_client_copies(first, kUnlistedMac), 3);
}

TEST_P(Aliases, NorIsItAfterACrashOrAHandoverOfEitherHost) {
  set_gateway(first);
  ASSERT_EQ(count_client_copies(first, kUnlistedMac), 3);
  for (const int host : {kClientHost, kRouterHost}) {
    for (const bool is_crash : {false, true}) {
      ASSERT_THAT(send_between(first, kUnlistedMac, client.mac), ElementsAre(&client));
      if (is_crash) {
        fleet.restart_host(host);
        fleet.set_stage(host, GetParam());
      } else {
        fleet.hand_over(host);
      }
      remove_from_client_tables(second);
      fleet.send_frame(second, make_frame(second.mac, client.mac));
      EXPECT_THAT(send_between(first, kUnlistedMac, client.mac), ElementsAre(&client));
    }
  }
}

TEST_P(Aliases, NorIsAnAddressThatTheReceiverDoesNotListYet) {
  set_gateway(first);
  fleet.get_engine(kRouterHost).apply_tables(make_update(make_entry(second, {kSharedMac})));
  EXPECT_EQ(count_client_copies(second, kSharedMac), 0);
}

TEST_P(Aliases, NorIsADirectedCopyBetweenTwoVmsThatTheReceiverDoesNotList) {
  set_gateway(first);
  TestVm& neighbor = fleet.add_vm(kClientHost);
  // The hosts of a moving VM are sent a copy of each broadcast for each of their VMs.
  TestVm& moving_vm = fleet.add_vm(kClientHost);
  arm_move(moving_vm);
  migrate_guest(moving_vm);
  fleet.advance(100ms);
  remove_from_client_tables(second);
  remove_from_client_tables(neighbor);
  EXPECT_THAT(send_between(second, second.mac, kGroupMac), ElementsAre(&first, &new_port));
  EXPECT_THAT(send_between(first, kUnlistedMac, kGroupMac),
              ElementsAre(&client, &second, &new_port));
}

TEST_P(Aliases, AGatewayGetsNoTagsOfAVmThatItsHostDoesNotListYet) {
  schema::Vm entry = make_entry(first, {}, {kDeniedTag});
  entry.set_is_gateway(true);
  apply_entry(entry);
  fleet.get_engine(kClientHost).apply_tables(make_update(make_entry(second, {kSharedMac})));
  EXPECT_EQ(count_client_copies(first, kSharedMac), 0);
}

TEST_P(Aliases, ANewGatewaysMulticastGetsNoTagsOfTheEarlierOne) {
  set_gateway(first);
  schema::Vm entry = make_entry(second, {}, {kDeniedTag});
  apply_entry(entry);
  ASSERT_THAT(send_between(first, kUnlistedMac, kGroupMac), ElementsAre(&client, &second));
  entry.set_is_gateway(true);
  fleet.get_engine(kRouterHost).apply_tables(make_update(make_entry(first)));
  fleet.get_engine(kRouterHost).apply_tables(make_update(entry));
  EXPECT_THAT(send_between(second, kUnlistedMac, kGroupMac, 1550), IsEmpty());
}

TEST_P(Aliases, AGatewaysMulticastNamesItForAHostWithAllowedAndDeniedVms) {
  TestVm& neighbor = fleet.add_vm(kClientHost);
  schema::Network network;
  schema::Rule& rule = *network.add_rules();
  rule.set_source_tag(kDeniedTag);
  rule.set_destination_tag(kDeniedTag);
  fleet.set_network(kVni, network);
  apply_entry(make_entry(client, {}, {kDeniedTag}));
  schema::Vm entry = make_entry(second, {}, {kDeniedTag});
  entry.set_is_gateway(true);
  apply_entry(entry);
  // The second size leaves no room for a trailer.
  const size_t tag_size = GetParam() == STAGE_SWITCHED ? 8 : 0;
  for (const size_t packet_size : {size_t{100}, 1550 - tag_size}) {
    EXPECT_THAT(send_between(second, kUnlistedMac, kGroupMac, packet_size), ElementsAre(&first));
    EXPECT_THAT(std::exchange(neighbor.received_frames, {}), SizeIs(1));
  }
  fleet.get_engine(kClientHost).apply_tables(make_update(make_entry(second, {}, {kDeniedTag})));
  entry = make_entry(first);
  entry.set_is_gateway(true);
  fleet.get_engine(kClientHost).apply_tables(make_update(entry));
  for (const size_t packet_size : {size_t{100}, 1550 - tag_size}) {
    EXPECT_THAT(send_between(second, kUnlistedMac, kGroupMac, packet_size), ElementsAre(&first));
  }
}

TEST_P(Aliases, AnEarlierGatewaysMulticastGetsNoTagsOfTheNewOne) {
  schema::Network network;
  network.set_default_deny(true);
  schema::Rule& rule = *network.add_rules();
  rule.set_source_tag(1);
  rule.set_allow(true);
  set_gateway(first);
  fleet.set_network(kVni, network);
  // The sender's tables lack the rules too, so it cannot apply them.
  schema::TableUpdate update;
  update.set_revision(revision);
  network.set_default_deny(false);
  network.set_vni(kVni);
  *update.add_networks() = network;
  fleet.get_engine(kRouterHost).apply_tables(update);
  schema::Vm entry = make_entry(second, {}, {1});
  entry.set_is_gateway(true);
  fleet.get_engine(kClientHost).apply_tables(make_update(make_entry(first)));
  fleet.get_engine(kClientHost).apply_tables(make_update(entry));
  EXPECT_THAT(send_between(first, kUnlistedMac, kGroupMac, 1550), ElementsAre(&second));
}

TEST_P(Aliases, AGatewayThatTheReceiverLacksIsNamedAmongTheVmsThatListItsAddress) {
  for (const auto& [denied, allowed] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    for (TestVm* gateway : {denied, allowed}) {
      apply_entry(make_entry(*denied, {kSharedMac}, {kDeniedTag}));
      apply_entry(make_entry(*allowed, {kSharedMac}));
      schema::Vm entry = gateway == denied ? make_entry(*denied, {kSharedMac}, {kDeniedTag})
                                           : make_entry(*allowed, {kSharedMac});
      entry.set_is_gateway(true);
      fleet.get_engine(kRouterHost).apply_tables(make_update(entry));
      EXPECT_EQ(count_client_copies(*gateway, kSharedMac), gateway == denied ? 0 : 3);
    }
  }
}

TEST_P(Aliases, AHandoverAfterAGatewayNoticeLosesNoFrame) {
  set_gateway(first);
  ASSERT_THAT(send_between(first, kUnlistedMac, kGroupMac), ElementsAre(&client, &second));
  std::optional<Datagram> delayed;
  fleet.get_link(kRouterHost, kClientHost).filter = [&](const Datagram& datagram) {
    if (delayed || !datagram.is_tenant_frame() ||
        datagram.decode_header().frame.size() == wire::kEthernetHeaderSize) {
      return true;
    }
    delayed = datagram;
    return false;
  };
  const Buffer frame = make_frame(kUnlistedMac, kGroupMac);
  fleet.send_frame(first, frame);
  fleet.advance(1ms);
  fleet.hand_over(kClientHost);
  ASSERT_TRUE(delayed);
  fleet.inject_datagram(delayed.value_or(Datagram()));
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client, &second));
}

TEST_P(Aliases, AFrameWithoutAnAliasPassesOnlyIfEveryPossibleSenderMay) {
  TestVm& third = fleet.add_vm(kSpareHost);
  apply_entry(make_entry(third, {kSharedMac}, {kDeniedTag}));
  share_address();
  fleet.apply_tables(make_host_update(kRouterHost, /*is_unmanaged=*/true, ++revision));
  fleet.advance(6s);
  const auto count_client_frames = [&] {
    size_t count = 0;
    for (const MacAddress destination : {client.mac, wire::kBroadcastMac}) {
      count += send_from_kernel(kRouterHost, kClientHost, kSharedMac, destination).size();
    }
    return count;
  };
  EXPECT_EQ(count_client_frames(), 2);
  for (const auto& [denied, allowed] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    apply_entry(make_entry(*denied, {kSharedMac}, {kDeniedTag}));
    apply_entry(make_entry(*allowed, {kSharedMac}));
    EXPECT_EQ(count_client_frames(), 0);
  }
}

/// kRouterHost has the gateway `first` and sends no aliases. kSpareHost is a witness of
/// kClientHost.
class GatewayWithoutAliases : public Aliases {
 protected:
  GatewayWithoutAliases() {
    set_gateway(first);
    fleet.apply_tables(make_witness_update());
  }

  schema::TableUpdate make_witness_update() {
    schema::TableUpdate update;
    update.set_revision(++revision);
    for (const int host : {kClientHost, kSpareHost}) {
      schema::Witness& witness = *update.mutable_witness_list()->add_witnesses();
      witness.set_address(get_address(host));
      witness.set_required_revision(revision);
    }
    return update;
  }

  schema::TableUpdate make_new_vm_update(const std::vector<uint32_t>& tags) {
    schema::TableUpdate update = make_witness_update();
    (*update.add_vms() = make_entry(first, {}, tags)).set_mac(kNewVmMac);
    return update;
  }

  static void add_taken_address(schema::TableUpdate& update, MacAddress mac) {
    for (schema::Witness& witness : *update.mutable_witness_list()->mutable_witnesses()) {
      schema::TakenAddress& address = *witness.add_taken_addresses();
      address.set_vni(kVni);
      address.set_mac(mac);
      address.set_revision(update.revision());
    }
  }

  protocol::RevisionCheck& get_revision_check() {
    return fleet.get_engine(kClientHost).get_witnesses().get_revision_check();
  }

  /// The controller answers kClientHost only while that has the latest revision.
  void unmanage_router() {
    get_revision_check().on_controller_query = [this](protocol::Time time) {
      if (has_controller && get_revision_check().get_revision() == revision) {
        get_revision_check().on_controller_answer(time);
      }
    };
    fleet.apply_tables(make_host_update(kRouterHost, /*is_unmanaged=*/true, ++revision));
    fleet.advance(6s);
  }

  size_t count_frames_from(MacAddress source) {
    size_t count = 0;
    for (const MacAddress destination : {client.mac, wire::kBroadcastMac}) {
      count += send_from_kernel(kRouterHost, kClientHost, source, destination).size();
    }
    return count;
  }

  Buffer inject_frame(MacAddress source) {
    Buffer frame = make_frame(source, client.mac);
    Datagram datagram = encapsulate_frame(kRouterHost, kClientHost, kVxlan, kVni, frame);
    datagram.source_port = 40000;
    fleet.inject_datagram(datagram);
    return frame;
  }

  static constexpr MacAddress kNewVmMac = 0x02BBBBBBBBBB;
  bool has_controller = true;
};

INSTANTIATE_TEST_SUITE_P(Formats, GatewayWithoutAliases, ::testing::Values(STAGE_LEGACY));

TEST_P(GatewayWithoutAliases, ASenderThatHasTheVmSaysSo) {
  fleet.get_engine(kRouterHost).apply_tables(make_new_vm_update({kDeniedTag}));
  EXPECT_EQ(count_frames_from(kNewVmMac), 0);
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
}

TEST_P(GatewayWithoutAliases, AnAddressThatBecomesAVmsIsAskedForAgain) {
  EXPECT_EQ(count_frames_from(kNewVmMac), 2);
  fleet.advance(1s);
  fleet.get_engine(kRouterHost).apply_tables(make_new_vm_update({kDeniedTag}));
  EXPECT_EQ(count_frames_from(kNewVmMac), 0);
}

TEST_P(GatewayWithoutAliases, ALaggingReceiverHoldsOnlyNewAddressesUntilItsTablesArrive) {
  unmanage_router();
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
  const schema::TableUpdate update = make_new_vm_update({kDeniedTag});
  fleet.get_engine(kSpareHost).apply_tables(update);
  EXPECT_EQ(count_frames_from(kNewVmMac), 0);
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
  const Buffer frame = inject_frame(kUnlistedMac + 1);
  EXPECT_THAT(collect_receivers(frame), IsEmpty());
  fleet.get_engine(kClientHost).apply_tables(update);
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client));
}

TEST_P(GatewayWithoutAliases, AWitnessReportsThatAVmHasTakenAKnownAddress) {
  unmanage_router();
  EXPECT_EQ(count_frames_from(kUnlistedMac) + count_frames_from(kNewVmMac), 4);
  // An objection for an unrelated change must not end the polls.
  fleet.get_engine(kSpareHost).apply_tables(make_witness_update());
  EXPECT_EQ(count_frames_from(kUnlistedMac + 1), 0);
  fleet.advance(10s);
  fleet.hand_over(kClientHost);

  schema::TableUpdate update = make_new_vm_update({kDeniedTag});
  add_taken_address(update, kNewVmMac);
  fleet.get_engine(kSpareHost).apply_tables(update);
  fleet.advance(250ms);
  EXPECT_EQ(count_frames_from(kNewVmMac), 0);
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
}

TEST_P(GatewayWithoutAliases, AnOverflowOfTakenAddressesHoldsAllUntilTheTablesArrive) {
  unmanage_router();
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
  schema::TableUpdate update = make_witness_update();
  add_taken_address(update, 0);
  fleet.get_engine(kSpareHost).apply_tables(update);
  fleet.advance(250ms);
  const Buffer frame = inject_frame(kUnlistedMac);
  EXPECT_THAT(collect_receivers(frame), IsEmpty());
  fleet.get_engine(kClientHost).apply_tables(update);
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client));
  fleet.advance(1s);
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
}

TEST_P(GatewayWithoutAliases, TheHeldFramesOfAnAllowedVmAreDelivered) {
  unmanage_router();
  const schema::TableUpdate update = make_new_vm_update({});
  fleet.get_engine(kSpareHost).apply_tables(update);
  const Buffer frame = inject_frame(kNewVmMac);
  EXPECT_THAT(collect_receivers(frame), IsEmpty());
  fleet.get_engine(kClientHost).apply_tables(update);
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client));
}

TEST_P(GatewayWithoutAliases, ARemovedVmIsNotTakenForTheGateway) {
  unmanage_router();
  apply_entry(make_entry(second, {kSharedMac}, {kDeniedTag}));
  remove_from_client_tables(second);
  EXPECT_EQ(count_frames_from(second.mac) + count_frames_from(kSharedMac), 0);
  fleet.advance(5s);
  EXPECT_EQ(count_frames_from(second.mac), 2);
}

TEST_P(GatewayWithoutAliases, HeldFramesKeepTheirOrderAcrossAHandover) {
  std::vector<Buffer> frames;
  for (int index = 0; index < 300; ++index) {
    frames.push_back(inject_frame(kUnlistedMac));
    fleet.advance(index < 100 ? 20us : 10ms);
    if (index == 2) {
      ASSERT_THAT(client.received_frames, IsEmpty());
      fleet.hand_over(kClientHost);
    }
  }
  EXPECT_EQ(client.received_frames, frames);
}

TEST_P(GatewayWithoutAliases, AFrameWithAnAliasDoesNotOvertakeHeldFrames) {
  const schema::TableUpdate update = make_witness_update();
  fleet.get_engine(kSpareHost).apply_tables(update);
  const std::vector<Buffer> frames = {inject_frame(kUnlistedMac),
                                      make_frame(kUnlistedMac, client.mac, 200)};
  fleet.advance(100ms);
  fleet.send_frame(first, frames[1]);
  fleet.advance(100ms);
  fleet.get_engine(kClientHost).apply_tables(update);
  fleet.advance(1s);
  EXPECT_EQ(client.received_frames, frames);
}

TEST_P(GatewayWithoutAliases, AFrameWithAnAliasOutlastsUnconfirmedFrames) {
  fleet.get_engine(kSpareHost).apply_tables(make_witness_update());
  inject_frame(kUnlistedMac);
  fleet.advance(2s);
  const Buffer frame = make_frame(kUnlistedMac, client.mac, 200);
  fleet.send_frame(first, frame);
  fleet.advance(7s);
  EXPECT_THAT(client.received_frames, ElementsAre(frame));
}

TEST_P(GatewayWithoutAliases, IdleAddressesMakeRoomForNewOnes) {
  constexpr size_t kAddressCount = 9000;
  unmanage_router();
  for (size_t index = 0; index < kAddressCount; ++index) {
    inject_frame(kNewVmMac + index);
    fleet.advance(300us);
  }
  fleet.advance(1s);
  EXPECT_EQ(client.received_frames.size(), kAddressCount);
}

TEST_P(GatewayWithoutAliases, WitnessesCannotConfirmANewAddressOfAnUnmanagedSender) {
  unmanage_router();
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
  has_controller = false;
  EXPECT_EQ(count_frames_from(kUnlistedMac), 2);
  const Buffer frame = inject_frame(kUnlistedMac + 1);
  fleet.advance(1s);
  EXPECT_THAT(collect_receivers(frame), IsEmpty());
  has_controller = true;
  fleet.advance(200ms);
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client));
}

TEST_P(GatewayWithoutAliases, WithSilentWitnessesAControllerIsNeeded) {
  fleet.get_host(kSpareHost).is_paused = true;
  protocol::RevisionCheck& check = get_revision_check();
  check.set_has_controller(false);
  const Buffer frame = inject_frame(kUnlistedMac);
  fleet.advance(1s);
  EXPECT_THAT(client.received_frames, IsEmpty());
  check.set_has_controller(true);
  EXPECT_THAT(collect_receivers(frame), ElementsAre(&client));
}

TEST_P(Aliases, AGatewayCannotSendFromAnAlias) {
  set_gateway(first);
  apply_entry(make_entry(second, {kSharedMac}));
  const MacAddress alias =
      wire::apply_alias_mask(kSharedMac, second.mac, wire::AliasKind::kListedAddress);
  EXPECT_THAT(send_between(first, alias, client.mac), IsEmpty());
  EXPECT_EQ(fleet.get_counter(kRouterHost, datapath::kDropSpoofedSource), 1);
}

TEST_P(Aliases, FullSizeFramesStillFit) {
  constexpr size_t kMaxPacketSize = 1550;
  share_address();
  EXPECT_THAT(send_between(client, client.mac, kSharedMac, kMaxPacketSize),
              ElementsAre(&first, &second));
  set_gateway(first);
  EXPECT_THAT(send_between(first, kUnlistedMac, client.mac, kMaxPacketSize), ElementsAre(&client));
  for (const MacAddress group : kGroupMacs) {
    EXPECT_THAT(send_between(first, kUnlistedMac, group, kMaxPacketSize),
                ElementsAre(&client, &second));
    EXPECT_THAT(send_between(second, kSharedMac, group, kMaxPacketSize),
                ElementsAre(&client, &first));
  }
}

TEST_P(Aliases, ALateTooBigSignalReachesTheSenderOfASharedAddress) {
  share_address();
  ASSERT_THAT(send_between(second, kSharedMac, client.mac, 1500), ElementsAre(&client));
  fleet.get_link(kRouterHost, kClientHost).mtu = 1400;
  fleet.send_frame(second, make_frame(kSharedMac, client.mac, 1500));
  fleet.send_frame(first, make_frame(kSharedMac, client.mac));
  fleet.advance(3s);
  EXPECT_THAT(first.received_frames, IsEmpty());
  ASSERT_THAT(second.received_frames, SizeIs(1));
  EXPECT_TRUE(wire::is_too_big_reply(second.received_frames[0]));
  EXPECT_EQ(wire::load_mac(second.received_frames[0].data()), kSharedMac);
}

TEST_P(Aliases, TheFramesOfADeadPathAreSentAgain) {
  share_address();
  set_gateway(first);
  std::vector<Buffer> frames;
  for (int count = 0; count < 100; ++count, fleet.advance(5ms)) {
    if (count == 20) {
      const Datagram last = *std::ranges::find_if(
          fleet.sent_datagrams.rbegin(), fleet.sent_datagrams.rend(), &Datagram::is_tenant_frame);
      fleet.get_link(kRouterHost, kClientHost).filter = [port = last.source_port](auto& datagram) {
        return datagram.source_port != port;
      };
    }
    fleet.send_frame(first, frames.emplace_back(make_frame(kUnlistedMac, client.mac)));
    fleet.send_frame(second, frames.emplace_back(make_frame(kSharedMac, client.mac)));
  }
  fleet.advance(1s);
  EXPECT_GT(fleet.get_counter(kRouterHost, datapath::kResent), 0);
  EXPECT_TRUE(client.received_frames == frames);
}

TEST_P(Aliases, AGatewaysMulticastOnADeadPathIsSentAgainWithItsNotice) {
  set_gateway(first);
  std::vector<Buffer> frames;
  for (int count = 0; count < 100; ++count, fleet.advance(5ms)) {
    if (count == 20) {
      const Datagram last = *std::ranges::find_if(
          fleet.sent_datagrams.rbegin(), fleet.sent_datagrams.rend(), &Datagram::is_tenant_frame);
      fleet.get_link(kRouterHost, kClientHost).filter = [port = last.source_port](auto& datagram) {
        return datagram.source_port != port;
      };
    }
    fleet.send_frame(first, frames.emplace_back(make_frame(kUnlistedMac, kGroupMac)));
  }
  fleet.advance(1s);
  EXPECT_GT(fleet.get_counter(kRouterHost, datapath::kResent), 0);
  EXPECT_TRUE(client.received_frames == frames);
  EXPECT_EQ(fleet.get_counter(kClientHost, datapath::kDropUnknownSource), 0);
  EXPECT_EQ(fleet.get_counter(kClientHost, datapath::kDropUnknownDestination), 0);
}

TEST_P(Aliases, AHostThatHasSeenAnotherOwnerDeliversToItsOwnVm) {
  TestVm& third = fleet.add_vm(kSpareHost);
  apply_entry(make_entry(first, {kSharedMac}));
  apply_entry(make_entry(third, {kSharedMac}));
  ASSERT_THAT(send_between(first, kSharedMac, client.mac), ElementsAre(&client));
  ASSERT_THAT(send_between(third, kSharedMac, second.mac), ElementsAre(&second));
  EXPECT_THAT(send_between(client, client.mac, kSharedMac), ElementsAre(&first));
  EXPECT_THAT(send_from_kernel(kClientHost, kRouterHost, client.mac, kSharedMac),
              ElementsAre(&first));
}

TEST_P(Aliases, AnUnmanagedHostExchangesPlainFrames) {
  share_address();
  set_gateway(client);
  ASSERT_THAT(send_between(second, kSharedMac, client.mac), ElementsAre(&client));
  fleet.apply_tables(make_host_update(kRouterHost, /*is_unmanaged=*/true, ++revision));
  fleet.advance(6s);
  EXPECT_THAT(send_from_kernel(kRouterHost, kClientHost, kSharedMac, client.mac),
              ElementsAre(&client));
  // Either VM may have sent that frame, so both are receivers, of a single packet.
  fleet.sent_datagrams.clear();
  const Buffer frame = make_frame(kUnlistedMac, kSharedMac);
  fleet.send_frame(client, frame);
  fleet.advance(100ms);
  std::erase_if(fleet.sent_datagrams, std::not_fn(&Datagram::is_tenant_frame));
  ASSERT_THAT(fleet.sent_datagrams, SizeIs(1));
  EXPECT_EQ(to_buffer(fleet.sent_datagrams[0].decode_header().frame), frame);
}

TEST_P(Aliases, AReceiverThatMissesItsHandBackLosesNoFrameOfAGateway) {
  set_gateway(first);
  ASSERT_THAT(send_between(first, kUnlistedMac, client.mac), ElementsAre(&client));
  // No fence of an earlier boot keeps the sender's leases any longer.
  fleet.advance(6s);
  std::vector<Buffer> frames;
  for (int count = 0; count < 200; ++count, fleet.advance(count < 100 ? 100us : 100ms)) {
    if (count == 50) {
      fleet.get_engine(kRouterHost).apply_tables(make_host_update(kClientHost, true));
    }
    fleet.send_frame(first, frames.emplace_back(make_frame(kUnlistedMac, client.mac)));
  }
  EXPECT_TRUE(client.received_frames == frames) << client.received_frames.size();
}

TEST_P(Aliases, AnUndoneHandBackLosesNoFrameOfAGateway) {
  set_gateway(first);
  std::vector<Buffer> frames;
  for (int count = 0; count < 200; ++count, fleet.advance(100us)) {
    if (count == 50 || count == 100) {
      fleet.get_engine(kClientHost).apply_tables(make_host_update(kClientHost, count == 50));
    }
    fleet.send_frame(first, frames.emplace_back(make_frame(kUnlistedMac, client.mac)));
    if (count == 99) {
      EXPECT_EQ(to_buffer(fleet.sent_datagrams.back().decode_header().frame), frames.back());
    }
  }
  fleet.advance(1s);
  EXPECT_TRUE(client.received_frames == frames);
}

TEST_P(Aliases, TheOwnerKeepsItsFramesWhenTheOtherVmMoves) {
  share_address();
  ASSERT_THAT(send_between(second, kSharedMac, client.mac), ElementsAre(&client));
  arm_move(first);
  migrate_guest(first);
  EXPECT_THAT(send_between(client, client.mac, kSharedMac), ElementsAre(&second));
  EXPECT_THAT(send_between(second, kSharedMac, client.mac), ElementsAre(&client));
}

TEST_P(Aliases, AnArmedOwnerHidesNoFailoverToItsNextHost) {
  TestVm& third = fleet.add_vm(kSpareHost);
  apply_entry(make_entry(third, {kSharedMac}));
  arm_move(first);
  ASSERT_THAT(send_between(first, kSharedMac, client.mac), ElementsAre(&client));
  ASSERT_THAT(send_between(third, kSharedMac, client.mac), ElementsAre(&client));
  EXPECT_THAT(send_between(client, client.mac, kSharedMac), IsEmpty());
  EXPECT_THAT(third.received_frames, SizeIs(1));
}

TEST_P(Aliases, AMoveOfOneReceiverRepeatsNoFrameAlsoInAHandover) {
  share_address();
  arm_move(first);
  std::vector<Buffer> frames;
  for (int count = 0; count < 200; ++count, fleet.advance(50us)) {
    if (count == 100) {
      migrate_guest(first);
    }
    fleet.send_frame(client, frames.emplace_back(make_frame(client.mac, kSharedMac)));
    if (count == 104) {
      fleet.hand_over(kClientHost);
    }
  }
  fleet.advance(1s);
  std::ranges::copy(new_port.received_frames, std::back_inserter(first.received_frames));
  EXPECT_TRUE(first.received_frames == frames) << first.received_frames.size();
  EXPECT_TRUE(second.received_frames == frames) << second.received_frames.size();
}

TEST_P(Aliases, AMoveOfTheSenderRepeatsNoFrame) {
  TestVm& third = fleet.add_vm(kSpareHost);
  share_address();
  apply_entry(make_entry(third, {kSharedMac}));
  arm_move(client);
  // The old host still has frames for kRouterHost when the guest leaves.
  fleet.get_link(kClientHost, kRouterHost).delays = {20ms, 20ms};
  std::vector<Buffer> frames;
  for (int count = 0; count < 200; ++count, fleet.advance(50us)) {
    if (count == 100) {
      migrate_guest(client);
    }
    fleet.send_frame(count < 100 ? client : new_port,
                     frames.emplace_back(make_frame(client.mac, kSharedMac)));
  }
  fleet.advance(1s);
  for (const TestVm* vm : {&first, &second, &third}) {
    EXPECT_TRUE(vm->received_frames == frames) << vm->received_frames.size();
  }
}

TEST_P(Aliases, OnlyAGuestsFramesEndTheWaitOfAnArmedGateway) {
  schema::Vm entry = make_entry(first);
  entry.set_is_gateway(true);
  protocol::arm_move(entry, get_address(kSpareHost), /*is_ordered=*/true, revision + 1);
  apply_entry(entry);
  first.guest_state = new_port.guest_state = GuestState::kUnknown;
  new_port.host = kSpareHost;
  new_port.port_id = fleet.get_engine(kSpareHost).attach_port({kVni, first.mac}, new_port);
  const Buffer multicast = make_frame(kUnlistedMac, 0x01005E000016);
  fleet.send_frame(new_port, multicast);
  fleet.advance(100ms);
  EXPECT_THAT(send_between(client, client.mac, first.mac), ElementsAre(&first));
  const Buffer arp = PacketBuilder(28).add_ethernet(wire::kBroadcastMac, kUnlistedMac).build();
  fleet.send_frame(new_port, arp);
  fleet.advance(100ms);
  second.received_frames.clear();
  EXPECT_THAT(std::exchange(client.received_frames, {}), UnorderedElementsAre(multicast, arp));
  EXPECT_THAT(send_between(client, client.mac, first.mac), ElementsAre(&new_port));
}

}  // namespace
}  // namespace overlay::testing
