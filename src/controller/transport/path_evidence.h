// Explains failing host pairs by the few racks and hosts that they have in common. The sender that
// reports a failure is rarely its cause, so the pairs that work count as much as those that fail.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

/// In the order of severity. In kFallback a pair uses the old format because the new one is
/// blocked, and in kReverseFallback the new one.
enum class Symptom : uint8_t {
  kUnreachable,
  kOldFormatBlocked,
  kNewFormatBlocked,
  kReverseFallback,
  kFallback
};
inline constexpr std::array<std::string_view, 5> kSymptomNames = {
    "unreachable", "old_format_blocked", "new_format_blocked", "fallback", "fallback"};

/// The symptom of a pair that cannot use the format that it needs.
Symptom select_symptom(wire::FormatSet answering_formats);

class PathEvidence {
 public:
  /// Copies the hosts, so that the state need not stay locked.
  explicit PathEvidence(const inventory::Inventory& inventory);

  // Each ignores a host that is not in the inventory.
  void add_failure(const std::string& source, uint32_t destination, Symptom symptom);
  void add_success(const std::string& source, uint32_t destination, wire::FormatSet formats);
  /// Adds what the hosts report about the peers that they have frames for.
  void add_telemetry(const HostMessages<schema::HostPeers>& peers_by_host);

  /// By severity, and then by the number of pairs. At most 100 for each symptom.
  std::vector<api::PathFinding> locate_failures() const;
  std::vector<api::PathFinding> locate_failures(Symptom symptom) const;
  /// Appends those findings, each under the name of one of its hosts.
  void add_blockers(Symptom symptom, std::vector<api::Blocker>& blockers) const;
  /// Null if there is no such host.
  const std::string* find_host_name(uint32_t address) const;

 private:
  /// The indexes of the destination and the source.
  using Pair = std::array<size_t, 2>;
  /// By the end of the pair and the symptom that the pair refutes.
  using SuccessCounts = std::array<std::array<int64_t, kSymptomNames.size()>, 2>;
  struct Host {
    std::string name;
    /// Index in racks_.
    size_t rack;
    SuccessCounts success_counts = {};
  };
  struct Rack {
    std::string name;
    /// Of the pairs whose other end is outside the rack.
    SuccessCounts success_counts = {};
  };
  /// The pairs that have a rack or a host at one end.
  struct Scope {
    size_t end;
    bool is_host;
    size_t index;
  };
  struct Candidate {
    Scope scope;
    int64_t score;
  };

  std::optional<Pair> find_pair(const std::string& source, uint32_t destination) const;
  void count_success(Pair pair, wire::FormatSet formats);
  bool contains_pair(Scope scope, Pair pair) const;
  std::optional<Candidate> select_scope(Symptom symptom, size_t end,
                                        const std::vector<Pair>& pairs) const;
  std::vector<std::string> list_host_names(size_t end, std::span<const Pair> pairs) const;
  std::string describe_location(Scope scope, std::span<const Pair> pairs) const;
  /// `alternative` explains `pairs` equally well.
  api::PathFinding describe_scope(Symptom symptom, Scope scope, std::optional<Scope> alternative,
                                  std::span<const Pair> pairs) const;
  std::string describe_host(size_t index) const;

  uint16_t vxlan_port_;
  std::vector<Host> hosts_;
  std::vector<Rack> racks_;
  absl::flat_hash_map<std::string, size_t> indexes_by_name_;
  absl::flat_hash_map<uint32_t, size_t> indexes_by_address_;
  std::array<std::vector<Pair>, kSymptomNames.size()> failures_;
};

api::BadPathState describe_bad_path(const std::string& source, const std::string& destination,
                                    const schema::BadPath& path);

}  // namespace overlay::controller
