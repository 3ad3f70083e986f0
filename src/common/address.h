// Text forms of addresses. An IPv4 address is in host byte order, and a MAC address is its 48-bit
// big-endian value.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace overlay::common {

/// Accepts dotted decimal only.
std::optional<uint32_t> parse_ipv4(std::string_view text);
std::string format_ipv4(uint32_t address);

/// Accepts 02:00:5e:10:00:01, 2:0:5e:10:0:1, 02-00-5E-10-00-01, 0200.5e10.0001, 0200-5e10-0001 and
/// 02005e100001, in either letter case.
std::optional<uint64_t> parse_mac(std::string_view text);
/// Lower case, with colons.
std::string format_mac(uint64_t mac);

struct Endpoint {
  /// A name or an address, without the brackets of an IPv6 literal.
  std::string host;
  uint16_t port = 0;
};

/// Accepts HOST:PORT and [IPV6]:PORT.
std::optional<Endpoint> parse_endpoint(std::string_view text);
/// True for localhost, ::1 and 127.0.0.0/8.
bool is_loopback(const Endpoint& endpoint);

}  // namespace overlay::common
