#include "lab/fabric/config.h"

#include <gmock/gmock.h>

#include "lab/fabric/rule.h"

namespace overlay::fabric {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

json build_document(const char* patch) {
  json document = R"({"version": 1, "control_socket": "s", "output_directory": "o",
      "endpoints": [{"name": "a", "address": "10.0.0.1", "namespace": "n"}]})"_json;
  document.merge_patch(json::parse(patch));
  return document;
}

struct InvalidCase {
  const char* text;
  const char* expected_message;
};

TEST(ConfigTest, PathsDefaultToTheDeviceMtu) {
  const Config config = parse_config(build_document(R"({"mtu": 9000})"));
  ASSERT_EQ(config.paths.size(), 1);
  EXPECT_EQ(config.paths[0].mtu, 9000);
}

TEST(ConfigTest, InvalidValueIsNamed) {
  for (const InvalidCase& test : std::initializer_list<InvalidCase>{
           {R"({"version": 2})", "version is 2"},
           {R"({"threads": 2})", "threads is not a known key"},
           {R"({"thread_count": 0})", "thread_count is 0"},
           {R"({"ring_size": 100})", "power of two"},
           {R"({"paths": []})", "paths has 0 entries"},
           {R"({"paths": [{"delay_us": -1}]})", "paths[0].delay_us is -1"},
           {R"({"machine_index": 1})", "machine_index is 1"},
           {R"({"endpoints": [{"name": "a", "address": "10.0.0"}]})", "expected an IPv4 address"},
           {R"({"endpoints": [{"name": "a", "address": "10.0.0.1"}]})", "namespace or vhost"},
           {R"({"endpoints": [{"name": "a", "address": "10.0.0.1", "namespace": "n"},
                              {"name": "b", "address": "10.0.0.1", "namespace": "m"}]})",
            "10.0.0.1 is a duplicate"}}) {
    EXPECT_THAT([&] { parse_config(build_document(test.text)); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(test.expected_message)));
  }
}

TEST(ConfigTest, InvalidRuleIsNamed) {
  const Config config = parse_config(build_document("{}"));
  for (const InvalidCase& test : std::initializer_list<InvalidCase>{
           {R"({"id": "r"})", "effect is required"},
           {R"({"id": "r", "effect": {"lose": true}})", "lose is not a known key"},
           {R"({"id": "r", "effect": {"notify": true}})", "limit is required"},
           {R"({"id": "r", "effect": {}, "match": {"sources": ["z"]}})", "unknown endpoint \"z\""},
           {R"({"id": "r", "effect": {}, "match": {"paths": [1]}})", "has index 1"},
           {R"({"id": "r", "effect": {}, "match": {"format": "gre"}})", "vxlan, geneve"}}) {
    EXPECT_THAT([&] { Rule(json::parse(test.text), config); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(test.expected_message)));
  }
}

}  // namespace
}  // namespace overlay::fabric
