#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/toml_reader.h"
#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

std::string normalize_inventory(std::string_view text) {
  return format_inventory(parse_inventory(text, "sample.toml").spec);
}

TEST(InventoryFileTest, ExportThatIsTruncatedAtAnyByteListsNoHostOrIsRefused) {
  schema::InventorySpec spec = parse_inventory(R"(
    host = [{name = "a", address = "192.0.2.1"}, {name = "b", address = "192.0.2.2"}]
    network = [{name = "n", vni = 1, default = "deny"}])",
                                               "sample.toml")
                                   .spec;
  spec.mutable_version()->set_revision(7);
  const std::string text = format_inventory(spec);
  for (size_t size = 0; size + 1 < text.size(); ++size) {
    int host_count = 0;
    try {
      host_count = parse_inventory(text.substr(0, size), "sample.toml").spec.hosts_size();
    } catch (const common::InputError&) {
      continue;
    }
    EXPECT_EQ(host_count, 0) << text.substr(0, size);
  }
  EXPECT_EQ(parse_inventory(text + "[[network]]\nname = 'm'\nvni = 2\n", "sample.toml")
                .spec.networks_size(),
            2);
}

TEST(InventoryFileTest, SpellingsOfOneInventoryAreEqual) {
  const std::string expected = normalize_inventory(kSampleInventory);
  EXPECT_EQ(normalize_inventory(expected), expected);
  EXPECT_EQ(normalize_inventory(
                "\xEF\xBB\xBF" +
                absl::StrReplaceAll(kSampleInventory, {{"\n", "\r\n\r\n"},
                                                       {"\"tap\"", "\"TAP\""},
                                                       {"020000000001", "02-00-00-00-00-01"},
                                                       {"020000000002", "0200.0000.0002"}})),
            expected);
}

TEST(InventoryFileTest, EachErrorNamesTheFileTheLineAndTheCause) {
  struct Case {
    std::string original;
    std::string replacement;
    std::string expected_error;
  };
  const std::string r2_mac = "mac = \"020000000002\"";
  const std::vector<Case> cases = {
      {"name = \"b\"", "name = \"a\"", ":4: host 'a': the name is used twice"},
      {"192.0.2.2", "192.0.2.1", ":4: host 'b': address 192.0.2.1 belongs to host 'a'"},
      {"192.0.2.2", "224.0.0.1", ":4: host 'b': address 224.0.0.1 is not a unicast"},
      {"192.0.2.2", "192.0.2", ":4: 'address' must be"},
      {"name = \"b\"", "name = \"b\", racks = 1", ":4: unknown key 'racks'"},
      {"vni = 2", "vni = 1", ":7: network 'blue': VNI 1 belongs to network 'red'"},
      {"vni = 2", "vni = 16777215", ":7: 'vni' must be an integer from 1 to 16777214"},
      {"vni = 2", "vni = 2, rules = [{ source_tag = 1 }]", ":7: required key 'action'"},
      {"\"r2\"", "\"r1\"", ":10: vm 'r1': the name is used twice"},
      {"\"r2\"", "\"r/2\"", ":10: vm 'r/2': a name has 1 to 63"},
      {"host = \"b\"", "host = \"B\"", ":10: vm 'r2': host 'B' is not in the inventory"},
      {r2_mac, "mac = \"02:00:00:00:00:01\"", ":10: vm 'r2': mac 02:00:00:00:00:01 belongs to vm"},
      {r2_mac, "mac = \"01:00:5e:00:00:01\"", ":10: vm 'r2': mac 01:00:5e:00:00:01 is not a uni"},
      {r2_mac, r2_mac + ", tags = [0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15]",
       ":10: vm 'r2': 16 tags"},
      {r2_mac, r2_mac + ", tags = [7, 7]", ":10: vm 'r2': tag 7 is listed twice"},
      {r2_mac, r2_mac + ", tags = [-1]", ":10: 'tags' must be an integer"},
      {r2_mac, r2_mac + ", port = \"tap\"", ":10: vm 'r2': a tap or adopted port needs"},
      {r2_mac, r2_mac + ", ip = \"10.0.0\"", ":10: vm 'r2': ip '10.0.0' is not"},
      {"host = \"c\"", "host = \"a\"", ":11: vm 'b1': interface 't0' belongs to vm 'r1'"},
      {"\nhost = [", "version = 2\nhost = [", ":1: 'version' must be"},
  };
  for (const Case& test_case : cases) {
    const std::string text =
        absl::StrReplaceAll(kSampleInventory, {{test_case.original, test_case.replacement}});
    EXPECT_THAT([&] { normalize_inventory(text); },
                testing::ThrowsMessage<common::InputError>(
                    testing::StartsWith("sample.toml" + test_case.expected_error)));
  }
}

}  // namespace
}  // namespace overlay::inventory
