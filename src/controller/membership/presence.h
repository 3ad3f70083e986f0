// The connected hosts and how far each has come. A table change replaces only the small part that
// lists the lagging hosts, so that it costs the same in a fleet of any size.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "schema/store.pb.h"

namespace overlay::controller {

/// A host receives only the changes that affect it. Its revisions here are raised to the replica's
/// latest one if it has everything that the replica sent it, so they compare with any revision.
struct HostProgress {
  /// Valid while the Presence is.
  std::string_view replica_id;
  int64_t join_order = 0;
  uint64_t applied_revision = 0;
  uint64_t saved_revision = 0;
  uint64_t settled_revision = 0;
  uint64_t signalled_revision = 0;
  std::string error;
  std::vector<std::string> failed_vms;
  bool omits_failed_vms = false;
  bool has_blocking_error = false;
};

/// A schema::ReplicaProgress, indexed.
struct ReplicaProgress {
  explicit ReplicaProgress(const schema::ReplicaProgress& message);

  uint64_t published_revision;
  uint64_t last_session_number;
  /// By session number.
  absl::flat_hash_map<uint64_t, schema::LaggingHost> lagging_hosts;
};

/// Immutable. Reads like a map from the name of each connected host to its progress.
class Presence {
 public:
  struct Member {
    std::string replica_id;
    schema::HostPresence host;
  };
  /// By host name.
  using Members = absl::flat_hash_map<std::string, Member>;
  /// By replica ID.
  using Replicas = std::map<std::string, std::shared_ptr<const ReplicaProgress>>;
  using Entry = std::pair<std::string_view, HostProgress>;

  Presence(std::shared_ptr<const Members> members, Replicas replicas)
      : members_(std::move(members)), replicas_(std::move(replicas)) {}

  bool contains(const std::string& name) const { return members_->contains(name); }
  std::optional<Entry> find(const std::string& name) const;
  static std::nullopt_t end() { return std::nullopt; }
  const Members& get_members() const { return *members_; }

 private:
  std::shared_ptr<const Members> members_;
  Replicas replicas_;
};

}  // namespace overlay::controller
