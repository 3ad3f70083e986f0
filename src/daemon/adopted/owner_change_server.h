// Serves overlay-adopt's requests for an owner change. overlayd holds every delayed frame, so the
// command's death loses none. Control thread only.
#pragma once

#include "bridge/owner_change.h"
#include "daemon/admin_server.h"
#include "daemon/config.h"
#include "daemon/host_resources.h"

namespace overlay::daemon {

class OwnerChangeServer {
 public:
  OwnerChangeServer(const Config& config, EventLoop& loop, HostResources& host)
      : config_(config), loop_(loop), host_(host) {}

  /// While true, no other process can take over.
  bool is_active() const { return change_ != nullptr; }
  /// Throws std::runtime_error for an error response.
  void handle_request(const admin::OwnerChangeRequest& request, const AdminConnection& connection);
  /// Responds once every peer is flushed, and never if that takes too long.
  void handle_flush(const admin::FlushRequest& request, const AdminConnection& connection);
  void on_connection_closed();
  /// Runs `task` when a started change has released its frames, or at once if there is none. It
  /// replaces the task of an earlier call.
  void run_after_change(Task task);

 private:
  DataPlane& get_data_plane() const;
  bridge::PeersByNetwork collect_peers() const;
  void prepare_change(const AdminConnection& connection);
  bridge::OwnerChange& get_prepared_change(const AdminConnection& connection) const;
  void measure_paths(const admin::PathSurveyRequest& request, const AdminConnection& connection);
  void start_change(const admin::OwnerChangePlan& request, const AdminConnection& connection);
  /// Runs on the thread of the change.
  std::shared_ptr<bridge::FlushProgress> start_flush(const bridge::PeerSet& peers) const;
  void finish_change(const bridge::OwnerChange::Result& result);

  const Config& config_;
  EventLoop& loop_;
  HostResources& host_;
  /// A change that has not started ends with this connection.
  AdminConnection preparer_;
  std::vector<AdminConnection> waiters_;
  Task on_change_finished_;
  /// Has the result of the last change.
  admin::Response last_response_;
  std::unique_ptr<bridge::OwnerChange> change_;
};

}  // namespace overlay::daemon
