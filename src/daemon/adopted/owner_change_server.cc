#include "daemon/adopted/owner_change_server.h"

#include <spdlog/spdlog.h>

#include "datapath/hold_pool.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

void set_release_schedule(DataPlane& data_plane,
                          const std::shared_ptr<const datapath::ReleaseSchedule>& schedule) {
  data_plane.run_on_workers(
      [&](Worker& worker) { worker.get_engine().set_release_schedule(schedule); });
}

}  // namespace

DataPlane& OwnerChangeServer::get_data_plane() const {
  if (!host_.data_plane) {
    throw std::runtime_error("the host is not live yet");
  }
  return *host_.data_plane;
}

bridge::PeersByNetwork OwnerChangeServer::collect_peers() const {
  bridge::PeersByNetwork networks;
  for (const auto& [key, vm] : host_.state.get_tables().get_vms()) {
    bridge::NetworkPeers& network = networks[vm.vni()];
    for (const wire::Ipv4Address host : {vm.host_address(), vm.next_host_address()}) {
      if (host == 0 || host == config_.uplink.address) {
        continue;
      }
      network.hosts_by_mac[vm.mac()].insert(host);
      for (const uint64_t mac : vm.extra_macs()) {
        network.hosts_by_mac[mac].insert(host);
      }
      if (vm.is_gateway()) {
        network.gateway_hosts.insert(host);
      }
    }
  }
  return networks;
}

void OwnerChangeServer::handle_request(const admin::OwnerChangeRequest& request,
                                       const AdminConnection& connection) {
  switch (request.step_case()) {
    case admin::OwnerChangeRequest::kPrepare:
      prepare_change(connection);
      break;
    case admin::OwnerChangeRequest::kAddClsactQdisc:
      get_prepared_change(connection).add_clsact_qdisc(request.add_clsact_qdisc());
      break;
    case admin::OwnerChangeRequest::kMeasure:
      return measure_paths(request.measure(), connection);
    case admin::OwnerChangeRequest::kStart:
      return start_change(request.start(), connection);
    case admin::OwnerChangeRequest::kWait:
      if (change_ && change_->is_started()) {
        waiters_.push_back(connection);
      } else {
        send_response(connection, last_response_);
      }
      return;
    case admin::OwnerChangeRequest::STEP_NOT_SET:
      throw std::runtime_error("overlayd " OVERLAY_VERSION " did not expect this request");
  }
  send_response(connection, {});
}

void OwnerChangeServer::handle_flush(const admin::FlushRequest& request,
                                     const AdminConnection& connection) {
  bridge::PeerSet peers;
  for (const auto& [vni, network] : collect_peers()) {
    for (const auto& [mac, hosts] : network.hosts_by_mac) {
      peers.insert(hosts.begin(), hosts.end());
    }
  }
  for (const wire::Ipv4Address address : request.skipped_addresses()) {
    peers.erase(address);
  }
  const auto pending_count =
      std::make_shared<std::atomic<size_t>>(config_.uplink.worker_count * (peers.size() + 1));
  const auto count_report = [this, pending_count, connection](auto...) {
    if (--*pending_count == 0) {
      loop_.post_task([connection] { send_response(connection, {}); });
    }
  };
  const protocol::Time deadline = get_monotonic_time() + bridge::OwnerChange::kFlushTimeout;
  get_data_plane().run_on_workers([&](Worker& worker) {
    worker.start_flush({deadline, peers, count_report, count_report});
  });
}

void OwnerChangeServer::prepare_change(const AdminConnection& connection) {
  get_data_plane();
  if (change_ && change_->is_started()) {
    throw std::runtime_error("another owner change is in progress");
  }
  change_.reset();
  std::optional<bridge::Steering> steering = bridge::Steering::find_classifier();
  if (!steering) {
    throw std::runtime_error("the host has no classifier");
  }
  bridge::Netlink netlink;
  steering->update_programs(netlink);
  change_ = std::make_unique<bridge::OwnerChange>(
      *std::move(steering), collect_peers(),
      config_.hold_capacity_bytes * datapath::HoldPool::kExtensionFactor);
  preparer_ = connection;
}

bridge::OwnerChange& OwnerChangeServer::get_prepared_change(
    const AdminConnection& connection) const {
  if (!change_ || change_->is_started() || preparer_.lock() != connection.lock()) {
    throw std::runtime_error("this connection has not prepared an owner change");
  }
  return *change_;
}

void OwnerChangeServer::measure_paths(const admin::PathSurveyRequest& request,
                                      const AdminConnection& connection) {
  get_prepared_change(connection)
      .measure_paths(request.has_known_spread_us()
                         ? std::optional<protocol::Duration>(
                               std::chrono::microseconds(request.known_spread_us()))
                         : std::nullopt,
                     [this, connection](const std::string& warning) {
                       loop_.post_task([connection, warning] {
                         admin::Response response;
                         if (!warning.empty()) {
                           response.add_problems(warning);
                         }
                         send_response(connection, response);
                       });
                     });
}

void OwnerChangeServer::start_change(const admin::OwnerChangePlan& request,
                                     const AdminConnection& connection) {
  bridge::OwnerChange& change = get_prepared_change(connection);
  change.update_networks(collect_peers());
  bridge::OwnerChange::Plan plan = {
      .new_owner = request.is_hand_back() ? bridge::kOwnerKernel : bridge::kOwnerDaemon,
      .is_forced = request.is_forced()};
  if (!request.is_hand_back()) {
    set_release_schedule(*host_.data_plane, change.get_schedule());
  }
  change.start(std::move(plan),
               {.start_flush = std::bind_front(&OwnerChangeServer::start_flush, this),
                .on_owner_changed =
                    [this, connection](const std::string& error) {
                      loop_.post_task([connection, error] {
                        admin::Response response;
                        response.set_error(error);
                        send_response(connection, response);
                      });
                    },
                .on_finished =
                    [this](const bridge::OwnerChange::Result& result) {
                      loop_.post_task([this, result] { finish_change(result); });
                    }});
}

std::shared_ptr<bridge::FlushProgress> OwnerChangeServer::start_flush(
    const bridge::PeerSet& peers) const {
  auto progress = std::make_shared<bridge::FlushProgress>(config_.uplink.worker_count);
  // The control thread may wait for the RTNL lock meanwhile.
  for (const std::unique_ptr<Worker>& worker : host_.data_plane->get_workers()) {
    worker->post_task([&worker = *worker, peers, progress] {
      worker.start_flush(
          {.deadline = get_monotonic_time() + bridge::OwnerChange::kFlushTimeout,
           .peers = peers,
           .on_received_packets_delivered = [progress] { progress->report_received_packets(); },
           .on_peer_flushed = std::bind_front(&bridge::FlushProgress::report_peer, progress)});
    });
  }
  return progress;
}

void OwnerChangeServer::finish_change(const bridge::OwnerChange::Result& result) {
  set_release_schedule(*host_.data_plane, nullptr);
  change_.reset();
  if (result.dropped_count != 0) {
    spdlog::warn("the owner change has dropped {} held packets", result.dropped_count);
  }
  admin::OwnerChangeResult& message = *last_response_.mutable_owner_change_result();
  message.set_hold_us(result.hold_duration / 1us);
  message.set_held_count(result.held_count);
  message.set_dropped_count(result.dropped_count);
  for (const AdminConnection& waiter : std::exchange(waiters_, {})) {
    send_response(waiter, last_response_);
  }
  if (on_change_finished_) {
    std::exchange(on_change_finished_, nullptr)();
  }
}

void OwnerChangeServer::run_after_change(Task task) {
  if (change_ && change_->is_started()) {
    spdlog::info("waiting for the end of the owner change");
    on_change_finished_ = std::move(task);
  } else {
    task();
  }
}

void OwnerChangeServer::on_connection_closed() {
  if (change_ && !change_->is_started() && preparer_.expired()) {
    change_.reset();
  }
}

}  // namespace overlay::daemon
