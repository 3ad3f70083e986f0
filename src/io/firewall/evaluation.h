// Finds out what a ruleset does to all the packets of a partial description. No I/O.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "io/firewall/ruleset.h"
#include "io/mark_test.h"

namespace overlay::io::firewall {

/// Only the bits of `bytes` that are set in `known_bits` have a meaning.
struct PartialValue {
  std::string bytes;
  std::string known_bits;

  /// Extends the value with unknown bits if necessary.
  void set_bytes(size_t offset, const std::string& known_bytes);
};

/// An absent field can have any value.
struct PacketDescription {
  std::map<Field, PartialValue> fields;

  void set_field(Field field, const std::string& bytes) { fields[field].set_bytes(0, bytes); }
  /// An empty name and ifindex 0 stand for no device.
  void set_input_device(std::string name, int ifindex);
  void set_output_device(std::string name, int ifindex);
};

enum class Treatment : uint8_t {
  /// No rule other than a jump or a return matches any of the packets, and they pass.
  kUnmatched,
  /// All pass unchanged. Only the counters of accepting rules and connection tracking show them.
  kAccepted,
  /// All are dropped.
  kDropped,
  /// Anything else, or the rules do not tell.
  kFiltered,
};

struct Evaluation {
  Treatment treatment = Treatment::kUnmatched;
  /// The chain that has decided it. Null with kUnmatched.
  const Chain* chain = nullptr;
  /// A rule or policy that drops or rejects can match, as far as the rules were run.
  bool may_drop = false;
};

/// Runs the chains with a hook for which `is_traversed` is true, in the order of their hooks and
/// priorities. With `stops_at_match`, the result only tells kUnmatched from the others.
Evaluation evaluate_ruleset(const Ruleset& ruleset, const PacketDescription& packet,
                            const std::function<bool(const Chain&)>& is_traversed,
                            bool stops_at_match = false);

/// Returns the comparisons of a packet's mark in all rules. One that is not understood has the
/// value 0, and so distinguishes every mark with a bit of its mask.
std::set<MarkTest> list_mark_tests(const Ruleset& ruleset);

inline constexpr uint32_t kUnknownZone = UINT32_MAX;

/// Runs the same chains, and returns each zone of connection tracking that one of the packets can
/// have behind them. It leaves out the packets that are dropped or not tracked.
std::set<uint32_t> list_zones(const Ruleset& ruleset, const PacketDescription& packet,
                              const std::function<bool(const Chain&)>& is_traversed);

}  // namespace overlay::io::firewall
