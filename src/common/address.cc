#include "common/address.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>
#include <vector>

namespace overlay::common {
namespace {

template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text, int base) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace

std::optional<uint32_t> parse_ipv4(std::string_view text) {
  in_addr address = {};
  if (text.find('\0') != std::string_view::npos ||
      ::inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    return std::nullopt;
  }
  return ntohl(address.s_addr);
}

std::string format_ipv4(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 0xFF, (address >> 8) & 0xFF,
                     address & 0xFF);
}

std::optional<uint64_t> parse_mac(std::string_view text) {
  constexpr size_t kDigitCount = 12;
  const size_t separator_index = text.find_first_of(":-.");
  const char separator = separator_index == std::string_view::npos ? ':' : text[separator_index];
  const std::vector<std::string> groups = absl::StrSplit(std::string(text), separator);
  if (groups.size() != 1 && groups.size() != 3 && groups.size() != 6) {
    return std::nullopt;
  }
  const size_t group_width = kDigitCount / groups.size();
  uint64_t mac = 0;
  for (const std::string& group : groups) {
    const auto value = parse_integer<uint64_t>(group, 16);
    const bool is_unpadded_octet = group_width == 2 && group.size() == 1;
    if (!value || (group.size() != group_width && !is_unpadded_octet)) {
      return std::nullopt;
    }
    mac = (mac << (4 * group_width)) | *value;
  }
  return mac;
}

std::string format_mac(uint64_t mac) {
  return fmt::format("{:02x}:{:02x}:{:02x}:{:02x}:{:02x}:{:02x}", (mac >> 40) & 0xFF,
                     (mac >> 32) & 0xFF, (mac >> 24) & 0xFF, (mac >> 16) & 0xFF, (mac >> 8) & 0xFF,
                     mac & 0xFF);
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  const auto port = parse_integer<uint16_t>(text.substr(colon_index + 1), 10);
  if (host.empty() || !port) {
    return std::nullopt;
  }
  return Endpoint{std::string(host), *port};
}

bool is_loopback(const Endpoint& endpoint) {
  return endpoint.host == "localhost" || endpoint.host == "::1" ||
         parse_ipv4(endpoint.host).value_or(0) >> 24 == 127;
}

}  // namespace overlay::common
