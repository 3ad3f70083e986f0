// Faults and wire-event triggers. README.md describes each key.
#pragma once

#include <atomic>
#include <bitset>
#include <memory>

#include "lab/fabric/config.h"
#include "lab/fabric/packet.h"
#include "lab/traffic/test_header.h"

namespace overlay::fabric {

/// A packet and what the router has derived from it.
struct RoutedPacket : ParsedPacket {
  EndpointIndex source_index = 0;
  EndpointIndex destination_index = 0;
  uint32_t path_index = 0;
  bool is_format_switch = false;
};

struct RuleMatch {
  /// By endpoint index.
  std::vector<bool> sources;
  std::vector<bool> destinations;
  bool is_bidirectional = false;
  std::bitset<kPacketClassNames.size()> classes;
  std::bitset<wire::kFormatCount> formats;
  std::bitset<kMaxPathCount> paths;
  std::bitset<kMessageNames.size()> messages;
  std::bitset<traffic::kEcnNames.size()> ecn_codepoints;
  bool requires_format_switch = false;
  double probability = 1;
  uint64_t skip_count = 0;
  uint64_t limit = 0;

  /// Ignores `probability`, `skip_count` and `limit`.
  bool matches(const RoutedPacket& packet) const;
};

struct RuleEffect {
  bool drops = false;
  bool rejects = false;
  bool duplicates = false;
  bool forges = false;
  bool notifies = false;
  std::optional<int64_t> delay_ns;
  int64_t extra_delay_ns = 0;
  std::optional<uint32_t> mtu;
  std::optional<bool> sends_icmp;
  std::optional<int64_t> replay_delay_ns;
  std::optional<IcmpError> forged_icmp;
  std::optional<wire::Ecn> ecn;

  /// Adds the effect of a later rule, whose values take precedence.
  void merge(const RuleEffect& later);
};

/// All forwarding threads share a rule.
class Rule {
 public:
  /// Throws std::invalid_argument, naming the key.
  Rule(const nlohmann::json& object, const Config& config);

  /// Counts a matching packet. False if `skip_count` or `limit` exempts it.
  bool admit_packet();
  /// Packets affected so far.
  uint64_t get_packet_count() const;

  std::string id;
  RuleMatch match;
  RuleEffect effect;

 private:
  std::atomic<uint64_t> match_count_ = 0;
};

using RuleList = std::vector<std::shared_ptr<Rule>>;

}  // namespace overlay::fabric
