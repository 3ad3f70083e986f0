// The rules of nftables and iptables in one form, as far as they say which packets a rule can
// match and whether it changes their fate. Byte strings have the layout of nftables' registers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace overlay::io::firewall {

enum class Field : uint8_t {
  kUnknown,
  kLinkHeader,
  kNetworkHeader,
  kTransportHeader,
  kInputName,
  kOutputName,
  kInputBridgeName,
  kInputIfindex,
  kOutputIfindex,
  /// An NFPROTO_* byte.
  kFamily,
  kEtherType,
  kTransportProtocol,
  kMark,
  /// A PACKET_* byte.
  kPacketType,
  /// A ConnectionState.
  kConnectionState,
  /// RTN_* values of 32 bits.
  kSourceType,
  kDestinationType,
  /// One byte.
  kIsBridged,
  /// One byte for each lookup of a packet's IPv4 address in a set whose elements are not read: true
  /// if the address is an element.
  kAddressLookups,
};

enum ConnectionState : uint32_t { kNewConnection = 1 << 3, kUntrackedConnection = 1 << 6 };

/// The registers are one array of bytes, and `destination` and `source` are offsets into it.
inline constexpr size_t kRegisterSpaceSize = 84;
/// Behind those of nftables.
inline constexpr uint32_t kScratchRegister = 80;

struct Load {
  Field field;
  uint32_t offset;
  uint32_t size;
  uint32_t destination = 0;
};

/// Computes `source & mask ^ toggled_bits`.
struct Bitwise {
  std::string mask;
  std::string toggled_bits;
  uint32_t source = 0;
  uint32_t destination = 0;
};

/// Both ends are included, and compare as big-endian numbers of one size.
struct Range {
  std::string first;
  std::string last;
};

/// Ends the rule unless the register is in one of the ranges, or in none if `is_inverted`.
struct Match {
  std::vector<Range> ranges;
  bool is_inverted = false;
  uint32_t source = 0;
};

struct Constant {
  std::string bytes;
  uint32_t destination;
};

/// Loads the value of the range that has the register. A Match for those ranges precedes it.
struct Mapping {
  std::vector<std::pair<Range, std::string>> values;
  uint32_t source;
  uint32_t destination;
};

/// Selects the packet's zone of connection tracking, unless it has one.
struct ZoneStore {
  uint32_t source;
};

enum class Statement : uint8_t {
  /// May end the rule, and does nothing else.
  kUnknownMatch,
  kCount,
  kDisableTracking,
  /// Changes, copies or logs the packet, or is not understood.
  kEffect,
  kAccept,
  kDrop,
  /// Drops the packet, and answers it.
  kReject,
  kReturn,
};

struct Jump {
  size_t chain_index;
  bool returns = true;
};

using Expression =
    std::variant<Load, Bitwise, Match, Constant, Mapping, ZoneStore, Statement, Jump>;
using Rule = std::vector<Expression>;

enum class Family : uint8_t { kIpv4, kIpv6, kInet, kBridge, kDevice };
/// The first six have the values of NF_INET_*.
enum class Hook : uint8_t {
  kPrerouting,
  kInput,
  kForward,
  kOutput,
  kPostrouting,
  kIngress,
  kEgress
};

struct DevicePattern {
  std::string name;
  bool is_prefix = false;
};

struct Chain {
  /// For messages, such as "chain output of table inet filter".
  std::string description;
  /// Of a chain of nftables.
  std::string name;
  std::string table_name;
  Family family = Family::kIpv4;
  /// Absent if only jumps lead to the chain, or its table is dormant.
  std::optional<Hook> hook;
  int priority = 0;
  /// Of an ingress or egress chain. Empty stands for all.
  std::vector<DevicePattern> devices;
  bool drops_by_default = false;
  /// One of its rules makes Linux track the connections of its family.
  bool uses_tracking = false;
  std::vector<Rule> rules;
};

using Ruleset = std::vector<Chain>;

/// Stands for a hook whose rules are not read.
inline Chain make_opaque_chain(std::string description, Family family, Hook hook) {
  return {.description = std::move(description),
          .family = family,
          .hook = hook,
          .rules = {{Statement::kEffect}}};
}

std::string make_bytes(const auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace overlay::io::firewall
