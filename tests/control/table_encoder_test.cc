#include "inventory/table_encoder.h"

#include <fmt/format.h>

#include <random>

#include "daemon/membership/table_set.h"
#include "inventory/request_error.h"
#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

/// A host's tables, with each entry in its encoded form.
struct Tables {
  std::map<uint32_t, std::string> hosts;
  std::map<uint32_t, std::string> networks;
  std::map<std::pair<uint32_t, uint64_t>, std::string> vms;
  SentKeys sent_keys;

  void apply_update(const std::string& encoding) {
    schema::TableUpdate update;
    ASSERT_TRUE(update.ParseFromString(encoding));
    if (update.is_snapshot()) {
      *this = {.sent_keys = sent_keys};
    }
    for (const uint32_t address : update.removed_hosts()) {
      hosts.erase(address);
    }
    for (const uint32_t vni : update.removed_networks()) {
      networks.erase(vni);
    }
    for (const schema::VmKey& key : update.removed_vms()) {
      vms.erase({key.vni(), key.mac()});
    }
    for (const schema::Host& host : update.hosts()) {
      hosts[host.address()] = host.SerializeAsString();
    }
    for (const schema::Network& network : update.networks()) {
      networks[network.vni()] = network.SerializeAsString();
    }
    for (const schema::Vm& vm : update.vms()) {
      vms[{vm.vni(), vm.mac()}] = vm.SerializeAsString();
    }
  }
};

std::string generate_edit(std::mt19937& generator) {
  const std::string vm = fmt::format("name: 'v{}'", generator() % 12);
  const uint32_t host_number = generator() % 5;
  const uint32_t network_number = generator() % 4;
  const std::string host = fmt::format("'h{}'", host_number);
  const std::string network = generator() % 5 == 0 ? "'red'" : fmt::format("'n{}'", network_number);
  const std::string flag = generator() % 2 == 0 ? "true" : "false";
  const std::string add_vm =
      fmt::format("add {{ vms {{ vm {{ {} mac: {} guest_mtu: 1500 }} network: {} host: {} }} }}",
                  vm, 2 + generator() % 6, network, host);
  const std::vector<std::string> edits = {
      add_vm,
      add_vm,
      add_vm,
      fmt::format("add {{ hosts {{ name: {} address: {} }} }}", host, 0x0A000001 + host_number),
      fmt::format("add {{ networks {{ name: {} vni: {} }} }}", network, 10 + generator() % 100000),
      fmt::format("move_vm {{ {} host: {} is_cold: {} }}", vm, host, flag),
      fmt::format("set_tags {{ {} tags: {} }}", vm, generator() % 3),
      fmt::format("set_managed {{ name: {} value: {} }}", host, flag),
      fmt::format("set_omit_tags_to_fit {{ name: {} value: {} }}", network, flag),
      "remove_vm" + vm.substr(vm.find(':')),
      fmt::format("remove_hosts {{ names: {} with_vms: {} }}", host, generator() % 8 == 0),
      fmt::format("remove_network {{ name: {} with_vms: {} }}", network,
                  generator() % 8 == 0 && network != "'red'")};
  return edits[generator() % edits.size()];
}

schema::TableUpdate parse_update(const std::string& encoding) {
  schema::TableUpdate update;
  EXPECT_TRUE(update.ParseFromString(encoding));
  return update;
}

class TableEncoderTest : public InventoryFixture {
 protected:
  /// Returns false if the edit is refused.
  bool try_edit(TableEncoder& encoder, const std::string& text) {
    dirty_keys_ = {};
    try {
      apply_edit(text);
    } catch (const RequestError&) {
      return false;
    }
    encoder.record_change(dirty_keys_);
    return true;
  }

  /// Gives the encoder enough members in network `red` to share its encodings.
  void add_spanning_hosts() {
    for (uint32_t index = 0; index < 8; ++index) {
      apply_edit(fmt::format(
          "add {{ hosts {{ name: 's{0}' address: {1} }} vms {{ vm {{ name: 's{0}' mac: {2} "
          "guest_mtu: 1500 }} network: 'red' host: 's{0}' }} }}",
          index, 0x0B000001 + index, 100 + index));
    }
  }
};

/// The parameter is the capacity of the journal.
class RandomEditTest : public TableEncoderTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Journals, RandomEditTest,
                         testing::Values(3, ChangeJournal::kDefaultCapacity));

TEST_P(RandomEditTest, DeltasAddUpToTheSnapshot) {
  add_spanning_hosts();
  TableEncoder encoder(inventory_, GetParam());
  std::mt19937 generator(1);
  std::map<std::string, Tables> tables_by_host;
  size_t delta_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (!try_edit(encoder, generate_edit(generator))) {
      continue;
    }
    std::erase_if(tables_by_host,
                  [&](const auto& entry) { return inventory_.find_host(entry.first) == nullptr; });
    for (const auto& [name, host] : inventory_.get_hosts()) {
      if (generator() % 2 == 0) {
        continue;
      }
      Tables expected;
      expected.apply_update(TableEncoder(inventory_).encode_snapshot(host, expected.sent_keys));
      const auto [entry, is_new] = tables_by_host.try_emplace(name);
      Tables& actual = entry->second;
      if (is_new) {
        actual.apply_update(encoder.encode_snapshot(host, actual.sent_keys));
      } else if (const auto update = encoder.encode_update(host, actual.sent_keys)) {
        actual.apply_update(update->encoding);
        const bool is_snapshot = parse_update(update->encoding).is_snapshot();
        ASSERT_TRUE(!is_snapshot || GetParam() != ChangeJournal::kDefaultCapacity);
        delta_count += is_snapshot ? 0 : 1;
      }
      ASSERT_EQ(actual.vms, expected.vms) << "step " << step;
      ASSERT_EQ(actual.networks, expected.networks) << "step " << step;
      ASSERT_TRUE(std::ranges::includes(actual.hosts, expected.hosts)) << "step " << step;
      for (const auto& [address, encoding] : actual.hosts) {
        ASSERT_NE(inventory_.find_host(address), nullptr) << "step " << step;
        ASSERT_EQ(encoding, inventory_.find_host(address)->host.SerializeAsString());
      }
    }
  }
  EXPECT_GT(delta_count, 1000);
}

// The hosts keep their tables while they are disconnected or removed, and the controller restarts.
TEST_P(RandomEditTest, AResumedHostHoldsWhatASnapshotContains) {
  struct Host {
    daemon::TableSet tables;
    /// Follows the deltas that the engines get.
    daemon::TableSet engine_tables;
    /// Empty while the host is disconnected.
    std::optional<SentKeys> sent_keys;

    void apply_update(const schema::TableUpdate& update) {
      tables.apply_update(update);
      engine_tables.apply_update(update);
    }
  };
  add_spanning_hosts();
  auto encoder = std::make_unique<TableEncoder>(inventory_, GetParam());
  std::mt19937 generator(2);
  std::map<std::string, Host> hosts;
  size_t resumption_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (!try_edit(*encoder, generate_edit(generator))) {
      continue;
    }
    const bool restarts = generator() % 50 == 0;
    if (restarts) {
      encoder = std::make_unique<TableEncoder>(inventory_, GetParam());
    }
    for (auto& [name, host] : hosts) {
      if (restarts || inventory_.find_host(name) == nullptr || generator() % 8 == 0) {
        host.sent_keys.reset();
      }
    }
    for (const auto& [name, entry] : inventory_.get_hosts()) {
      Host& host = hosts[name];
      if (host.sent_keys) {
        if (const auto update = encoder->encode_update(entry, *host.sent_keys)) {
          host.apply_update(parse_update(update->encoding));
        }
        continue;
      }
      if (generator() % 8 != 0) {
        continue;
      }
      std::set<uint32_t> vnis;
      for (const auto& [vni, network] : host.tables.get_networks()) {
        vnis.insert(vni);
      }
      SentKeys snapshot_keys;
      const schema::TableUpdate snapshot =
          parse_update(encoder->encode_snapshot(entry, snapshot_keys));
      const auto delta = encoder->encode_resumption(entry, host.tables.get_revision(), vnis,
                                                    host.sent_keys.emplace());
      if (!delta) {
        host.apply_update(snapshot);
        host.sent_keys = snapshot_keys;
        continue;
      }
      ++resumption_count;
      host.engine_tables.apply_update(host.tables.apply_resumption(parse_update(*delta)));
      ASSERT_TRUE(host.tables.is_repeated_by(snapshot)) << "step " << step;
      ASSERT_TRUE(host.engine_tables.is_repeated_by(snapshot)) << "step " << step;
      ASSERT_EQ(host.sent_keys->hosts, snapshot_keys.hosts) << "step " << step;
    }
  }
  EXPECT_GT(resumption_count, 1000);
}

TEST_F(TableEncoderTest, AHostOfARefilledInventoryDoesNotResumeFromTheEarlierOne) {
  const uint64_t revision = inventory_.get_revision();
  apply_edit("remove_hosts { names: ['a', 'b', 'c'] with_vms: true }");
  apply_edit("add { hosts { name: 'a' address: 3221225985 } }");
  SentKeys sent_keys;
  EXPECT_FALSE(TableEncoder(inventory_)
                   .encode_resumption(*inventory_.find_host("a"), revision, {1}, sent_keys));
}

TEST_F(TableEncoderTest, ChangeReachesOnlyItsHostsAndTheirWitnesses) {
  for (uint32_t index = 0; index < 100; ++index) {
    apply_edit(fmt::format("add {{ hosts {{ name: 'h{}' address: {} unmanaged: {} }} }}", index,
                           0x0A000001 + index, index % 10 == 0));
  }
  TableEncoder encoder(inventory_);
  std::map<std::string, SentKeys> sent_keys;
  for (const auto& [name, host] : inventory_.get_hosts()) {
    encoder.encode_snapshot(host, sent_keys[name]);
  }
  ASSERT_TRUE(try_edit(encoder, "remove_vm: 'b1'"));

  const HostEntry& changed_host = *inventory_.find_host("c");
  const schema::WitnessList list = inventory_.make_witness_list(changed_host);
  std::set<uint32_t> expected_addresses;
  for (const schema::Witness& witness : list.witnesses()) {
    expected_addresses.insert(witness.address());
    EXPECT_FALSE(inventory_.find_host(witness.address())->host.unmanaged());
  }
  EXPECT_EQ(expected_addresses.size(), 5);
  std::set<uint32_t> addresses;
  for (const auto& [name, host] : inventory_.get_hosts()) {
    const auto delta = encoder.encode_update(host, sent_keys[name]);
    schema::TableUpdate update;
    ASSERT_TRUE(update.ParseFromString(delta ? delta->encoding : ""));
    EXPECT_EQ(delta && delta->changes_own_tables, &host == &changed_host);
    for (const schema::Witness& witness : update.witness_list().witnesses()) {
      addresses.insert(host.host.address());
      EXPECT_EQ(witness.required_revision() == inventory_.get_revision(),
                witness.address() == changed_host.host.address());
    }
    EXPECT_EQ(delta.has_value(), expected_addresses.contains(host.host.address()));
  }
  EXPECT_EQ(addresses, expected_addresses);
}

TEST_F(TableEncoderTest, WitnessesHearOfTheAddressesTakenBesideAnUnmanagedGateway) {
  apply_edit(R"(add {
    hosts { name: 'kernel' address: 167772200 unmanaged: true }
    networks { name: 'ruled' vni: 900 default_deny: true }
    vms { vm { name: 'gateway' mac: 2 guest_mtu: 1400 is_gateway: true }
          network: 'ruled' host: 'kernel' } })");
  const auto add_vm = [&](uint64_t mac, std::string_view host) {
    apply_edit(
        fmt::format("add {{ vms {{ vm {{ name: 'v{0}' mac: {0} guest_mtu: 1400 }} network: 'ruled' "
                    "host: '{1}' }} }}",
                    mac, host));
  };
  const auto list_addresses = [&] {
    const HostEntry& host = *inventory_.find_host("a");
    const schema::WitnessList list = inventory_.make_witness_list(*inventory_.find_host("c"));
    return std::ranges::find(list.witnesses(), host.host.address(), &schema::Witness::address)
        ->taken_addresses();
  };
  add_vm(3, "a");
  EXPECT_TRUE(list_addresses().empty());
  add_vm(4, "kernel");
  ASSERT_EQ(list_addresses().size(), 1);
  EXPECT_EQ(list_addresses()[0].vni(), 900);
  EXPECT_EQ(list_addresses()[0].mac(), 4);
  EXPECT_EQ(list_addresses()[0].revision(), inventory_.get_revision());

  for (uint64_t mac = 5; mac < 100; ++mac) {
    add_vm(mac, "kernel");
  }
  ASSERT_EQ(list_addresses().size(), 48);
  EXPECT_EQ(list_addresses()[0].mac(), 0);
  EXPECT_EQ(list_addresses()[0].revision(), inventory_.get_revision() - 47);
  EXPECT_EQ(list_addresses()[1].mac(), 53);
}

TEST_F(TableEncoderTest, StoreSnapshotKeepsTheRequiredRevisions) {
  apply_edit("remove_vm: 'b1'");
  apply_edit("remove_vm: 'r1'");
  schema::InventoryChange snapshot = inventory_.make_snapshot();
  const auto load_revisions = [&] {
    Inventory loaded;
    loaded.apply_change(snapshot, dirty_keys_);
    return std::pair(loaded.find_host("a")->required_revision,
                     loaded.find_host("c")->required_revision);
  };
  EXPECT_EQ(load_revisions(), std::pair(uint64_t{3}, uint64_t{2}));
  // A snapshot of a release without witnesses must not make any current disk look outdated.
  snapshot.clear_required_revisions();
  EXPECT_EQ(load_revisions(), std::pair(uint64_t{1}, uint64_t{1}));
}

}  // namespace
}  // namespace overlay::inventory
