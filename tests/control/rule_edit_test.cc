#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/toml_reader.h"
#include "inventory/request_error.h"
#include "schema/rule.h"
#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kShopInventory = R"(tags = { web = 10, db = 20, "a.b" = 30 }

[[network]]
name = "shop"
vni = 100
default = "deny"
stateful = true
rules = [
  { source_tag = "web", destination_tag = "db", protocol = "tcp", ports = [5432, "6000-6010"], action = "allow" },
  { name = "ping", protocol = "icmpv6", icmp_types = ["echo-request", 200], action = "allow" },
  { source_tag = 7, protocol = 200, action = "deny" },
]

[[host]]
name = "a"
address = "192.0.2.1"
reports_ports = true

[[vm]]
name = "web-1"
network = "shop"
host = "a"
mac = "02:00:00:00:00:01"
tags = ["web", 7, "a.b"]
)";

std::string edit_sample(const std::string& original, const std::string& replacement) {
  EXPECT_THAT(kShopInventory, HasSubstr(original));
  return absl::StrReplaceAll(kShopInventory, {{original, replacement}});
}

std::string normalize_inventory(std::string_view text) {
  return format_inventory(parse_inventory(text, "sample.toml").spec);
}

class RuleEditTest : public InventoryFixture {
 protected:
  RuleEditTest() { replace_inventory(kShopInventory); }

  const schema::Network& get_shop() const { return inventory_.find_network("shop")->network; }

  std::vector<std::string> describe_rules() const {
    std::vector<std::string> descriptions;
    for (const schema::Rule& rule : get_shop().rules()) {
      descriptions.push_back(inventory_.get_tag_names().describe_rule(rule));
    }
    return descriptions;
  }
};

TEST_F(RuleEditTest, FileIsReadAndItsExportChangesNothing) {
  EXPECT_THAT(describe_rules(),
              ElementsAre("allow web > db tcp 5432,6000-6010",
                          "allow any > any icmpv6 echo-request,200", "deny 7 > any 200"));
  EXPECT_TRUE(get_shop().stateful());
  EXPECT_THAT(inventory_.find_vm("web-1")->tags(), ElementsAre(10, 7, 30));
  const uint64_t revision = inventory_.get_revision();
  const std::string text = format_inventory(inventory_.make_spec());
  EXPECT_THAT(text, HasSubstr(R"(tags = ["web", 7, "a.b"])"));
  replace_inventory(text);
  EXPECT_EQ(inventory_.get_revision(), revision);

  Inventory restored;
  restored.apply_change(inventory_.make_snapshot(), dirty_keys_);
  EXPECT_EQ(format_inventory(restored.make_spec()), text);
}

// Hosts of different releases report their counters by these IDs.
TEST_F(RuleEditTest, RuleIdIsFixedAndRelease040SeesNoPermission) {
  EXPECT_EQ(schema::format_rule_id(schema::get_rule_id(get_shop().rules(0))), "d08686a0");
  EXPECT_TRUE(schema::is_allowing(get_shop().rules(0)));
  EXPECT_FALSE(get_shop().rules(0).allow());
  EXPECT_THAT([&] { apply_edit("add_rule { network: 'shop' rule { protocol: 6 allow: true } }"); },
              ThrowsMessage<RequestError>(HasSubstr("sets allow_protocol instead of allow")));
}

TEST(RuleFileTest, SpellingsOfOneRuleAreEqual) {
  for (const auto& [original, replacement] : std::vector<std::pair<std::string, std::string>>{
           {R"(5432, "6000-6010")", R"("6005 - 6010", "5432", "6000-6004", 6003)"},
           {R"("tcp")", R"("TCP")"},
           {R"("tcp")", "6"},
           {R"("echo-request", 200)", "200, 128, 128"},
           {R"(source_tag = "web")", "source_tag = 10"},
           {R"(name = "ping")", R"(name = "ping", source_tag = "Any")"},
           {R"(tags = { web = 10, db = 20, "a.b" = 30 })", "[tags]\nweb=0xa\ndb=20\n'a.b'=30"}}) {
    EXPECT_EQ(normalize_inventory(edit_sample(original, replacement)),
              normalize_inventory(kShopInventory))
        << replacement;
  }
}

TEST(RuleFileTest, EachErrorNamesTheLineAndTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"db = 20", "db = 10", ":1: tag 'web': the value 10 has the name 'db'"},
      {"db = 20", "db = 20, 5 = 6", ":1: tag '5': a tag's name starts with a letter"},
      {"db = 20", "db = 20, any = 6", ":1: tag 'any'"},
      {"db = 20", "db = -1", ":1: 'db' must be an integer"},
      {"\"a.b\" = 30", "a.b = 30", ":1: a tag's name with a '.' needs quotation marks"},
      {"= \"db\"", "= \"DB\"", ":9: tag 'DB' is not a known name"},
      {"\"tcp\"", "\"tpc\"", ":9: protocol 'tpc' is neither a number from 0 to 255 nor one of tcp"},
      {"protocol = \"tcp\", ", "", ":9: ports need the protocol tcp, udp or sctp"},
      {"5432", "65536", ":9: port '65536' is neither"},
      {"6000-6010", "6010-6000", ":9: port '6010-6000' is neither"},
      {"5432", "54.32", ":9: 'ports' must be an integer or a string"},
      {"5432, \"6000-6010\"", "", ":9: 'ports' is empty"},
      {"5432", "1,3,5,7,9,11,13,15,17,19,21,23,25,27,29,31", ":9: 17 port ranges or ICMP types"},
      {" ports =", " port =", ":9: unknown key 'port'"},
      {"\"icmpv6\"", "\"udp\"", ":10: ICMP types need the protocol icmp or icmpv6"},
      {"\"echo-request\"", "\"ping\"", ":10: ICMP type 'ping' is neither"},
      {"protocol = 200", "protocol = 44", ":11: protocol 44 is above 255, or is an IPv6 extension"},
      {"source_tag = 7", "name = \"ping\"",
       ":3: network 'shop': rule 3: another rule has the name"},
      {"7, \"a.b\"]", "10]", ":19: vm 'web-1': tag 10 is listed twice"},
      {"[\"web\", 7, \"a.b\"]", "{ cache = 40 }", ":24: the table of tag names must precede"},
  };
  for (const auto& [original, replacement, expected_error] : cases) {
    const std::string text = edit_sample(original, replacement);
    EXPECT_THAT([&] { normalize_inventory(text); },
                ThrowsMessage<common::InputError>(HasSubstr("sample.toml" + expected_error)));
  }
}

TEST_F(RuleEditTest, RuleIsAddedOnceAndMovedToItsPosition) {
  apply_edit("set_policy { name: 'shop' rules {} }");
  const auto add_rule = [&](int tag, int position) {
    apply_edit(fmt::format("add_rule {{ network: 'shop' rule {{ source_tag: {} }} position: {} }}",
                           tag, position));
    std::vector<uint32_t> tags;
    for (const schema::Rule& rule : get_shop().rules()) {
      tags.push_back(rule.source_tag());
    }
    return tags;
  };
  EXPECT_THAT(add_rule(1, 0), ElementsAre(1));
  EXPECT_THAT(add_rule(2, 0), ElementsAre(1, 2));
  EXPECT_THAT(add_rule(3, 1), ElementsAre(3, 1, 2));
  EXPECT_THAT(add_rule(3, 0), ElementsAre(3, 1, 2));
  EXPECT_THAT(add_rule(3, 2), ElementsAre(1, 3, 2));
  EXPECT_THAT(add_rule(2, 1), ElementsAre(2, 1, 3));
  EXPECT_THAT([&] { add_rule(2, 4); },
              ThrowsMessage<RequestError>(HasSubstr("position 4 is not from 1 to 3")));
  for (int tag = 4; tag <= 256; ++tag) {
    add_rule(tag, 0);
  }
  EXPECT_THAT([&] { add_rule(257, 0); },
              ThrowsMessage<RequestError>(HasSubstr("257 rules exceed the limit of 256")));
}

TEST_F(RuleEditTest, RuleIsRemovedByItsNameItsIdOrItsContent) {
  apply_edit("remove_rule { network: 'shop' name: 'ping' }");
  apply_edit("remove_rule { network: 'shop' rule { source_tag: 7 } }");
  EXPECT_EQ(get_shop().rules_size(), 2);
  apply_edit("remove_rule { network: 'shop' rule { source_tag: 7 protocol: 200 } }");
  EXPECT_THAT(describe_rules(), ElementsAre("allow web > db tcp 5432,6000-6010"));
  apply_edit("remove_rule { network: 'shop' name: 'd08686a0' }");
  EXPECT_EQ(inventory_.get_rule_count(), 0);
}

TEST_F(RuleEditTest, ReportedVmFollowsTheValuesOfItsTagNames) {
  apply_edit(R"(add { vms { network: 'shop' host: 'a' vm {
      name: 'reported' mac: 2 guest_mtu: 1500 port_type: PORT_TYPE_ADOPTED is_reported: true
      tags: [7, 20] reported_tag_names: 'db' } } })");
  replace_inventory(edit_sample("web = 10, db = 20", "web = 20, db = 10"));
  EXPECT_THAT(inventory_.find_vm("reported")->tags(), ElementsAre(7, 10));
  EXPECT_THAT(inventory_.find_vm("web-1")->tags(), ElementsAre(20, 7, 30));
  EXPECT_EQ(describe_rules()[0], "allow web > db tcp 5432,6000-6010");
  EXPECT_THAT([&] { apply_edit("remove_tag_name: 'db'"); },
              ThrowsMessage<RequestError>(HasSubstr("needs the tag name 'db'")));
  apply_edit("set_tags { name: 'reported' tags: 10 }");
  apply_edit("remove_tag_name: 'db'");
  EXPECT_EQ(describe_rules()[0], "allow web > 10 tcp 5432,6000-6010");
}

TEST_F(RuleEditTest, VmThatChangesItsHostWithoutALiveMoveNamesTheOldOne) {
  apply_edit("add { hosts { name: 'b' address: 0xC0000202 } }");
  const auto get_origin = [&] { return inventory_.find_vm("web-1")->origin_host_address(); };
  apply_edit("move_vm { name: 'web-1' host: 'b' is_cold: true }");
  EXPECT_EQ(get_origin(), 0xC0000201);
  apply_edit("move_vm { name: 'web-1' host: 'a' }");
  EXPECT_EQ(get_origin(), 0);
}

TEST_F(RuleEditTest, AddedVmNamesAnOldHostOnlyIfItsGuestHasRunThere) {
  apply_edit("add { hosts { name: 'b' address: 0xC0000202 } }");
  const auto replace_vm = [&](const std::string& host, int guest_id) {
    apply_edit("remove_vm: 'web-1'");
    const std::string addition =
        "add { vms { network: 'shop' host: '" + host +
        "' vm { name: 'web-1' mac: 0x020000000001 guest_mtu: 1500 guest_id: " +
        std::to_string(guest_id) + " } } }";
    apply_edit(addition);
    const uint32_t origin = inventory_.find_vm("web-1")->origin_host_address();
    apply_edit(addition);
    EXPECT_EQ(inventory_.find_vm("web-1")->origin_host_address(), origin);
    return origin;
  };
  EXPECT_EQ(replace_vm("b", 0), 0);
  EXPECT_EQ(replace_vm("a", 7), 0);
  EXPECT_EQ(replace_vm("b", 7), 0xC0000201);
  EXPECT_EQ(replace_vm("a", 8), 0);
  EXPECT_EQ(replace_vm("b", 0), 0);
}

}  // namespace
}  // namespace overlay::inventory
