// Runs probe and trace commands on hosts, whichever replica they are connected to. The requester
// publishes a command key, the host's replica answers with a result key, and each withdraws its key
// once it is no longer needed. etcd's cost is per key, so hosts with the same command share its
// key, and a replica reports their empty results in one.
#pragma once

#include <condition_variable>

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"
#include "controller/membership/host_stream.h"
#include "store/ephemeral_store.h"

namespace overlay::controller {

/// Thread-safe.
class CommandBroker {
 public:
  using FindStream = std::function<std::shared_ptr<HostStream>(const std::string& host_name)>;
  using SetValues = std::function<void(const store::EphemeralStore::Values&)>;
  using GetWriteError = std::function<std::string()>;

  CommandBroker(const HostDirectory& directory, FindStream find_stream, SetValues set_values,
                GetWriteError get_write_error)
      : directory_(directory),
        find_stream_(std::move(find_stream)),
        set_values_(std::move(set_values)),
        get_write_error_(std::move(get_write_error)) {}

  /// Blocks, and returns a result for every host. One that did not answer in time, or whose
  /// connection ended, has an error. Throws StoreUnavailable if etcd accepts no writes.
  std::map<std::string, schema::RemoteResult> run_commands(
      const std::map<std::string, schema::Command>& commands_by_host, Clock::duration timeout);
  /// Makes every current and later run_commands() throw StoreUnavailable.
  void cancel_commands();

  void apply_updates(const std::vector<store::EphemeralStore::Update>& updates, bool is_snapshot);
  void on_command_result(const std::string& host_name, schema::CommandResult result);

 private:
  struct ForwardedCommand {
    std::string host_name;
    uint32_t probed_lane_count;
    /// The ID in the command's key.
    uint64_t first_id;
  };
  using Values = store::EphemeralStore::Values;

  void forward_command(const std::string& value);
  void withdraw_command(uint64_t first_id);
  void set_result(uint64_t id, const std::string& value);

  const HostDirectory& directory_;
  const FindStream find_stream_;
  const SetValues set_values_;
  const GetWriteError get_write_error_;
  std::mutex mutex_;
  std::condition_variable has_result_;
  bool is_cancelled_ = false;
  /// By command ID.
  absl::flat_hash_map<uint64_t, std::optional<schema::RemoteResult>> awaited_results_;
  /// The commands that this replica has sent to a host and that are still published, by ID.
  std::map<uint64_t, ForwardedCommand> forwarded_commands_;
  /// An entry for each `first_id` of those.
  std::map<uint64_t, schema::EmptyResults> empty_results_;
};

}  // namespace overlay::controller
