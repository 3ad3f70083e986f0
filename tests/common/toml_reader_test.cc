#include "common/toml_reader.h"

#include <gmock/gmock.h>

namespace overlay::common {
namespace {

using ::testing::StartsWith;

/// Reads a small schema, and returns the error or the values.
std::string read_document(std::string_view text) {
  try {
    const toml::table document = parse_toml(text, "/etc/a.toml");
    TomlReader root(document);
    const int count = root.get_integer("count", 1, 8, {2});
    const size_t mode = root.get_choice("mode", {"fast", "safe"}, 0);
    const auto path = root.get_path("path", "/default");
    const auto ports = root.get_array<uint16_t>("ports");
    for (TomlReader& host : root.get_tables("host")) {
      host.get_ipv4("address");
      host.reject_unknown_keys();
    }
    root.reject_unknown_keys();
    return fmt::format("{} {} {} [{}]", count, mode, path.string(), fmt::join(ports, ","));
  } catch (const InputError& error) {
    return error.what();
  }
}

TEST(TomlReaderTest, AbsentKeysTakeDefaults) { EXPECT_EQ(read_document(""), "2 0 /default []"); }

TEST(TomlReaderTest, ByteOrderMarkCrlfAndLetterCaseAreAccepted) {
  EXPECT_EQ(read_document("\xEF\xBB\xBF"
                          "count = 8\r\n\r\nmode = \"SAFE\"\r\npath = \"b\"\r\nports = [1, 2]\r\n"),
            "8 1 /etc/b [1,2]");
}

TEST(TomlReaderTest, ErrorsNameFileLineAndCause) {
  const std::pair<const char*, const char*> cases[] = {
      {"\ncount = 9", "/etc/a.toml:2: 'count' must be an integer from 1 to 8, not 9"},
      {"count = 1.0", "/etc/a.toml:1: 'count' must be an integer from 1 to 8, not 1.0"},
      {"ports = [1,\n65536]", "/etc/a.toml:2: 'ports' must be an integer from 0 to 65535"},
      {"mode = 'slow'", "/etc/a.toml:1: 'mode' must be one of fast, safe"},
      {"\n\nCount = 1", "/etc/a.toml:3: unknown key 'Count'; the known keys are count, mode"},
      {"count = 1\ncount = 2", "/etc/a.toml:2: "},
      {"\n[[host]]\n", "/etc/a.toml:2: required key 'address' is missing"},
      {"[host]\n", "/etc/a.toml:1: 'host' must be an array, not a table"},
      {"[[host]]\naddress = '1.2.3'", "/etc/a.toml:2: 'address' must be an IPv4 address"},
      {"\xFF\xFEx", "/etc/a.toml:1: the file is UTF-16"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(read_document(text), StartsWith(expected));
  }
}

}  // namespace
}  // namespace overlay::common
