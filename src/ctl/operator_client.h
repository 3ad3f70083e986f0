// A client of the operator API that fails over between replicas.
#pragma once

#include <grpcpp/grpcpp.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <set>

#include "common/credentials.h"
#include "schema/operator_api.grpc.pb.h"

namespace overlay::ctl {

namespace api = schema::v1;

struct ClientOptions {
  std::vector<std::string> endpoints = {"127.0.0.1:7400"};
  std::string credentials_directory = "/etc/overlay/operator";
  /// Limits all calls of one client together.
  double timeout_seconds = 60;
};

/// Adds --controller, --credentials and --timeout.
void add_client_options(CLI::App& app, ClientOptions& options);
/// Each throws common::InputError for an invalid option.
common::TlsFiles find_tls_files(const ClientOptions& options);
void validate_endpoints(const ClientOptions& options);

/// `has_short_dns_timeout`: see OperatorClient::connect().
std::shared_ptr<grpc::Channel> create_channel(
    const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    bool has_short_dns_timeout);
/// True if another replica may answer the call.
bool is_replica_failure(const grpc::Status& status);

/// A call that failed. The status codes are described in operator_api.proto.
class CallError : public std::runtime_error {
 public:
  explicit CallError(grpc::Status status)
      : std::runtime_error(status.error_message()), status_(std::move(status)) {}
  const grpc::Status& get_status() const { return status_; }

 private:
  grpc::Status status_;
};

/// An accepted change did not take effect. The text names the blockers.
class WaitError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Every call throws CallError.
class OperatorClient {
 public:
  explicit OperatorClient(const ClientOptions& options);

  /// Takes effect at most once. `retries_refusal` repeats a refusal that ends by itself.
  api::ChangeResponse make_change(api::ChangeRequest request, bool retries_refusal = false);
  /// Returns once the conditions hold, or throws WaitError.
  void wait_until(api::WaitRequest request);
  /// Returns a replica's last known state if none reaches etcd within 5 s.
  api::FleetStatus get_status();
  /// Only which hosts are managed and connected.
  api::FleetStatus get_membership();
  schema::InventorySpec get_inventory(bool allows_stale = false);
  /// Every host, and the networks of that host or in `further_vnis`. Unlike an export, it awaits no
  /// absent host.
  schema::InventorySpec get_host_inventory(const std::string& host_name,
                                           const std::set<uint32_t>& further_vnis);
  api::AuditLog get_audit_log(uint32_t limit);
  api::PreflightReport run_preflight(const api::PreflightRequest& request);
  api::TraceResponse trace(const api::TraceRequest& request);
  api::TagNameList list_tag_names();
  api::RuleList list_rules(const api::RulesRequest& request);
  api::DeniedFrameList list_denied_frames(const api::DeniedFramesRequest& request);

  /// Starts the timeout again.
  void reset_deadline();

 private:
  using Clock = std::chrono::steady_clock;
  using Stub = api::OperatorApi::Stub;

  /// Tries the replicas in turn, each for `attempt_timeout`, until one answers. With `is_probing`,
  /// an attempt may outlast the deadline.
  template <typename Request, typename Response>
  Response call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                const Request& request, Clock::duration attempt_timeout, bool is_probing = false);
  template <typename Request, typename Response>
  Response call_with_probes(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                         Response*),
                            const Request& request);
  void connect();
  void check_controller_release(std::chrono::system_clock::time_point deadline);
  void select_next_replica();

  const ClientOptions options_;
  const std::shared_ptr<grpc::ChannelCredentials> credentials_;
  Clock::time_point deadline_;
  size_t replica_index_ = 0;
  size_t connection_count_ = 0;
  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace overlay::ctl
