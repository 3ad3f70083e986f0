#include "ctl/operator_client.h"

#include <absl/random/random.h>

#include <thread>

#include "common/address.h"
#include "common/credentials.h"
#include "controller/identity.h"
#include "inventory/inventory_size.h"
#include "schema/rule.h"

namespace overlay::ctl {
namespace {

using namespace std::chrono_literals;

constexpr auto kRetryInterval = 100ms;
constexpr auto kConnectTimeout = 2s;
constexpr auto kShortDnsTimeout = 1s;
constexpr auto kShortCallTimeout = 5s;
constexpr auto kLongCallTimeout = 45s;
constexpr auto kProbingCallTimeout = 1h;
constexpr auto kWaitSlice = 2000ms;
constexpr double kMaxTimeoutSeconds = 365 * 24 * 3600;
constexpr int kMaxListedBlockerCount = 20;

std::string describe_blockers(const api::WaitResponse& response) {
  std::string text;
  for (int index = 0; index < std::min(response.blockers_size(), kMaxListedBlockerCount); ++index) {
    const api::Blocker& blocker = response.blockers(index);
    text += fmt::format("\n  {} ({}): {}", blocker.host(), blocker.reason(), blocker.detail());
  }
  if (response.blockers_size() > kMaxListedBlockerCount) {
    text += fmt::format("\n  and {} more hosts", response.blockers_size() - kMaxListedBlockerCount);
  }
  return text;
}

bool has_connection_rules(const schema::InventorySpec& spec) {
  return !spec.tag_names().empty() ||
         std::ranges::any_of(spec.networks(), schema::has_connection_rules);
}

}  // namespace

common::TlsFiles find_tls_files(const ClientOptions& options) {
  const std::filesystem::path directory = options.credentials_directory;
  common::TlsFiles files = {directory / controller::kCaFileName,
                            directory / controller::kCertificateFileName,
                            directory / controller::kKeyFileName};
  try {
    common::validate_tls_files(files);
  } catch (const std::runtime_error& error) {
    throw common::InputError(
        fmt::format("{}; set --credentials to an operator's directory", error.what()));
  }
  return files;
}

void validate_endpoints(const ClientOptions& options) {
  for (const std::string& endpoint : options.endpoints) {
    if (!common::parse_endpoint(endpoint)) {
      throw common::InputError(fmt::format("controller '{}' is not HOST:PORT", endpoint));
    }
  }
}

void add_client_options(CLI::App& app, ClientOptions& options) {
  app.add_option("--controller", options.endpoints, "Controller replicas, as HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("OVERLAY_CONTROLLER")
      ->capture_default_str();
  app.add_option("--credentials", options.credentials_directory,
                 "An operator's directory from overlayctl credentials")
      ->envname("OVERLAY_CREDENTIALS")
      ->capture_default_str();
  app.add_option("--timeout", options.timeout_seconds, "Seconds for the whole command")
      ->check(CLI::Range(0.001, kMaxTimeoutSeconds).description(""))
      ->capture_default_str();
}

OperatorClient::OperatorClient(const ClientOptions& options)
    : options_(options), credentials_(common::load_channel_credentials(find_tls_files(options))) {
  validate_endpoints(options);
  reset_deadline();
}

void OperatorClient::reset_deadline() {
  deadline_ = Clock::now() + std::chrono::duration_cast<Clock::duration>(
                                 std::chrono::duration<double>(options_.timeout_seconds));
}

std::shared_ptr<grpc::Channel> create_channel(
    const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    bool has_short_dns_timeout) {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(std::string(controller::kServerName));
  arguments.SetString(GRPC_ARG_SECONDARY_USER_AGENT_STRING, "overlay/" OVERLAY_VERSION);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // Ends a long call to a replica that hangs.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kShortCallTimeout / 1ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kShortCallTimeout / 1ms);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  // A shared subchannel would carry the reconnect backoff over from the previous attempt.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // Despite its name, this is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kConnectTimeout / 1ms);
  if (has_short_dns_timeout) {
    arguments.SetInt(GRPC_ARG_DNS_ARES_QUERY_TIMEOUT_MS, kShortDnsTimeout / 1ms);
  }
  return grpc::CreateCustomChannel(endpoint, credentials, arguments);
}

bool is_replica_failure(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  return code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED || code == grpc::CANCELLED ||
         code == grpc::UNKNOWN;
}

void OperatorClient::connect() {
  // The resolver returns an IPv4 address from /etc/hosts only once DNS has answered or timed out.
  // Every second round sets no timeout, for a DNS server that is only slow.
  channel_ = create_channel(options_.endpoints[replica_index_], credentials_,
                            connection_count_++ / options_.endpoints.size() % 2 == 0);
}

// Release 0.4.0 does not announce its version, but was the first to know this request. Any other
// failure is left to the call that follows.
void OperatorClient::check_controller_release(std::chrono::system_clock::time_point deadline) {
  api::ChangeRequest request;
  request.mutable_report_inventory();
  request.set_is_dry_run(true);
  grpc::ClientContext context;
  context.set_deadline(deadline);
  api::ChangeResponse response;
  if (api::OperatorApi::NewStub(channel_)->MakeChange(&context, request, &response).error_code() ==
      grpc::INVALID_ARGUMENT) {
    channel_.reset();
    throw CallError({grpc::FAILED_PRECONDITION,
                     fmt::format("controller {} runs release 0.2.0 or 0.3.0; upgrade it to 0.4.0 "
                                 "first, and use that release's overlayctl meanwhile",
                                 options_.endpoints[replica_index_])});
  }
}

void OperatorClient::select_next_replica() {
  channel_.reset();
  replica_index_ = (replica_index_ + 1) % options_.endpoints.size();
}

template <typename Request, typename Response>
Response OperatorClient::call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                           Response*),
                              const Request& request, Clock::duration attempt_timeout,
                              bool is_probing) {
  std::map<std::string, std::string> errors;
  do {
    grpc::ClientContext context;
    const Clock::time_point start_time = Clock::now();
    context.set_deadline(
        std::chrono::system_clock::now() +
        (is_probing ? attempt_timeout : std::min(attempt_timeout, deadline_ - start_time)));
    if (channel_ == nullptr) {
      connect();
      check_controller_release(context.deadline());
    }
    Response response;
    const grpc::Status status =
        (*api::OperatorApi::NewStub(channel_).*method)(&context, request, &response);
    if (status.ok()) {
      return response;
    }
    const grpc::StatusCode code = status.error_code();
    if (!is_replica_failure(status)) {
      throw CallError(status);
    }
    // A replica that fails in the middle of its probes leaves the others their time.
    if (const Clock::duration duration = Clock::now() - start_time;
        is_probing && duration > kShortCallTimeout && errors.size() < options_.endpoints.size()) {
      deadline_ += duration;
    }
    std::string& error = errors[options_.endpoints[replica_index_]];
    error = error.empty() || code != grpc::DEADLINE_EXCEEDED ? status.error_message() : error;
    select_next_replica();
    if (errors.size() == options_.endpoints.size()) {
      std::this_thread::sleep_for(kRetryInterval);
    }
  } while (Clock::now() < deadline_);

  std::string message = fmt::format("no controller answered within {} s", options_.timeout_seconds);
  for (const auto& [endpoint, error] : errors) {
    message += fmt::format("\n  {}: {}", endpoint, error);
  }
  throw CallError({grpc::UNAVAILABLE, message});
}

// Probing takes time in proportion to the fleet, so the timeout applies only to finding a replica.
template <typename Request, typename Response>
Response OperatorClient::call_with_probes(grpc::Status (Stub::*method)(grpc::ClientContext*,
                                                                       const Request&, Response*),
                                          const Request& request) {
  get_audit_log(1);
  Response response = call(method, request, kProbingCallTimeout, /*is_probing=*/true);
  reset_deadline();
  return response;
}

api::ChangeResponse OperatorClient::make_change(api::ChangeRequest request, bool retries_refusal) {
  request.set_request_id(absl::Uniform<uint64_t>(absl::BitGen()));
  const Clock::duration timeout = request.edit().has_replace() || request.has_confirm_store()
                                      ? kLongCallTimeout
                                      : kShortCallTimeout;
  if (has_connection_rules(request.edit().add()) ||
      has_connection_rules(request.edit().replace())) {
    // Fails on a controller of release 0.4.0, which would drop the names and check no host.
    list_tag_names();
  }
  if (request.edit().has_replace()) {
    call(&Stub::CheckCapacity, inventory::measure_inventory(request.edit().replace()),
         kShortCallTimeout);
    request.set_knows_all_settings(true);
  }
  while (true) {
    try {
      return request.has_finalize() ? call_with_probes(&Stub::MakeChange, request)
                                    : call(&Stub::MakeChange, request, timeout);
    } catch (const CallError& error) {
      if (!retries_refusal || error.get_status().error_code() != grpc::ABORTED ||
          Clock::now() + 3 * kRetryInterval >= deadline_) {
        throw;
      }
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void OperatorClient::wait_until(api::WaitRequest request) {
  // The last slice ends early enough for its answer, which names the blockers, to arrive.
  constexpr auto kAnswerMargin = 200ms;
  std::optional<api::WaitResponse> response;
  do {
    // The first request returns at once, so the blockers are known even if a later answer is late.
    request.set_timeout_ms(std::clamp<int64_t>((deadline_ - kAnswerMargin - Clock::now()) / 1ms, 0,
                                               response ? kWaitSlice / 1ms : 0));
    try {
      response = call(&Stub::Wait, request, kShortCallTimeout);
    } catch (const CallError& error) {
      if (!response || error.get_status().error_code() != grpc::UNAVAILABLE) {
        throw;
      }
    }
    if (response->is_done()) {
      return;
    }
    if (!response->failure().empty()) {
      throw WaitError(response->failure());
    }
  } while (Clock::now() + kAnswerMargin < deadline_);
  throw WaitError(fmt::format("not in effect within {} s{}", options_.timeout_seconds,
                              describe_blockers(*response)));
}

api::FleetStatus OperatorClient::get_status() {
  // Outlasts a leader election in etcd, and leaves the last attempt time to finish.
  const Clock::time_point retry_deadline =
      Clock::now() + std::min<Clock::duration>(kShortCallTimeout, (deadline_ - Clock::now()) / 2);
  while (true) {
    api::FleetStatus status = call(&Stub::GetStatus, api::StatusRequest(), 2 * kShortCallTimeout);
    if (status.is_store_available() || Clock::now() >= retry_deadline) {
      return status;
    }
    select_next_replica();
    std::this_thread::sleep_for(kRetryInterval);
  }
}

api::FleetStatus OperatorClient::get_membership() {
  api::StatusRequest request;
  request.set_is_membership_only(true);
  return call(&Stub::GetStatus, request, 2 * kShortCallTimeout);
}

schema::InventorySpec OperatorClient::get_inventory(bool allows_stale) {
  api::InventoryRequest request;
  request.set_allows_stale(allows_stale);
  return call(&Stub::GetInventory, request, kLongCallTimeout);
}

schema::InventorySpec OperatorClient::get_host_inventory(const std::string& host_name,
                                                         const std::set<uint32_t>& further_vnis) {
  api::InventoryRequest request;
  request.mutable_held_inventory()->set_host_name(host_name);
  request.set_is_for_one_host(true);
  request.mutable_further_vnis()->Add(further_vnis.begin(), further_vnis.end());
  return call(&Stub::GetInventory, request, kLongCallTimeout);
}

api::AuditLog OperatorClient::get_audit_log(uint32_t limit) {
  api::AuditRequest request;
  request.set_limit(limit);
  return call(&Stub::GetAuditLog, request, 2 * kShortCallTimeout);
}

api::PreflightReport OperatorClient::run_preflight(const api::PreflightRequest& request) {
  return call_with_probes(&Stub::RunPreflight, request);
}

api::TraceResponse OperatorClient::trace(const api::TraceRequest& request) {
  return call(&Stub::Trace, request, 2 * kShortCallTimeout);
}

api::TagNameList OperatorClient::list_tag_names() {
  return call(&Stub::ListTagNames, api::TagNamesRequest(), kShortCallTimeout);
}

api::RuleList OperatorClient::list_rules(const api::RulesRequest& request) {
  return call(&Stub::ListRules, request, 2 * kShortCallTimeout);
}

api::DeniedFrameList OperatorClient::list_denied_frames(const api::DeniedFramesRequest& request) {
  return call(&Stub::ListDeniedFrames, request, 2 * kShortCallTimeout);
}

}  // namespace overlay::ctl
