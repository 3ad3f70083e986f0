#include "ctl/fleet_commands.h"

#include <absl/time/time.h>

#include "common/toml_reader.h"

namespace overlay::ctl {
namespace {

struct TokenArguments {
  std::string validity = "1h";
  std::string host_name;
};

template <typename Request, typename Response>
Response call_as_operator(CommandContext& context,
                          grpc::Status (api::FleetApi::Stub::*method)(grpc::ClientContext*,
                                                                      const Request&, Response*),
                          const Request& request,
                          std::optional<std::chrono::seconds> timeout = std::nullopt) {
  const ClientOptions& options = context.get_client_options();
  validate_endpoints(options);
  Response response;
  call_fleet_api(options.endpoints, common::load_channel_credentials(find_tls_files(options)),
                 [&](api::FleetApi::Stub& stub, grpc::ClientContext& call) {
                   if (timeout) {
                     call.set_deadline(std::chrono::system_clock::now() + *timeout);
                   }
                   return (stub.*method)(&call, request, &response);
                 });
  return response;
}

std::map<std::string, std::string> sort_errors(const api::HostCommandReport& report) {
  return {report.errors().begin(), report.errors().end()};
}

void print_token(CommandContext& context, const TokenArguments& arguments) {
  absl::Duration validity;
  if (!absl::ParseDuration(arguments.validity, &validity)) {
    throw common::InputError(
        fmt::format("--valid '{}' is not a duration, such as 10m or 48h", arguments.validity));
  }
  api::TokenRequest request;
  request.set_validity_seconds(std::clamp<int64_t>(absl::ToInt64Seconds(validity), 0, UINT32_MAX));
  request.set_host_name(arguments.host_name);
  api::JoinToken token = call_as_operator(context, &api::FleetApi::Stub::IssueToken, request);
  const std::vector<std::string>& endpoints = context.get_client_options().endpoints;
  token.mutable_endpoints()->Assign(endpoints.begin(), endpoints.end());
  fmt::print(fmt::runtime(context.is_json() ? "{{\"token\":\"{}\"}}\n" : "{}\n"),
             format_token(token));
}

}  // namespace

void add_token_commands(CLI::App& group, CommandContext& context) {
  const auto arguments = std::make_shared<TokenArguments>();
  CLI::App& command =
      context.add_command(group, "token", "Print a token for `overlay-adopt join`",
                          [&context, arguments] { print_token(context, *arguments); });
  command.add_option("--valid", arguments->validity, "For how long it admits hosts")
      ->capture_default_str();
  command.add_option("--host", arguments->host_name,
                     "Admit only this host, which may be in the inventory already");
  context.add_change_command(
      group, "revoke-tokens", "End all join tokens that have been issued",
      [](api::ChangeRequest& request) { request.mutable_revoke_join_tokens(); });
}

void add_adoption_obstacles(CommandContext& context, const std::vector<std::string>& options,
                            api::PreflightReport& report) {
  api::HostCommandRequest request;
  request.mutable_options()->Assign(options.begin(), options.end());
  const api::HostCommandReport checks =
      call_as_operator(context, &api::FleetApi::Stub::CheckHosts, request);
  for (const auto& [name, error] : sort_errors(checks)) {
    api::Blocker& blocker = *report.add_unadoptable_hosts();
    blocker.set_host(name);
    blocker.set_reason("take_over");
    blocker.set_detail(error);
    report.set_is_ready(false);
  }
  context.get_client().reset_deadline();
}

void hand_back_hosts(CommandContext& context) {
  constexpr uint32_t kWaveGrowthFactor = 4;
  constexpr uint32_t kMaxWaveSize = 256;
  // Above the controller's timeout for a host with the most VMs that it can adopt.
  constexpr std::chrono::minutes kWaveTimeout(40);
  api::HostCommandRequest request;
  request.set_max_host_count(1);
  // The controller awaits a host's command only somewhat longer than its default timeout.
  request.add_options(fmt::format(
      "--timeout={}",
      std::min(context.get_client_options().timeout_seconds, ClientOptions().timeout_seconds)));
  api::HostCommandReport report;
  do {
    const api::HostCommandReport wave =
        call_as_operator(context, &api::FleetApi::Stub::HandBackHosts, request, kWaveTimeout);
    report.set_host_count(report.host_count() + wave.host_count());
    report.mutable_errors()->insert(wave.errors().begin(), wave.errors().end());
    *report.mutable_manual_hosts() = wave.manual_hosts();
    request.set_last_host_name(wave.last_host_name());
    request.set_max_host_count(
        std::min(request.max_host_count() * kWaveGrowthFactor, kMaxWaveSize));
    if (!wave.last_host_name().empty()) {
      fmt::print(stderr, "hand-back has reached host {}, and failed on {} of {} hosts\n",
                 wave.last_host_name(), report.errors_size(), report.host_count());
    }
  } while (!request.last_host_name().empty());
  context.print_result(
      report, fmt::format("handed back {} of {} hosts\n",
                          report.host_count() - report.errors_size(), report.host_count()));
  if (!report.manual_hosts().empty()) {
    fmt::print(stderr,
               "warning: these hosts do not report their ports, and stay adopted until you run "
               "'overlay-adopt hand-back' on them: {}\n",
               fmt::join(report.manual_hosts(), ", "));
  }
  std::string errors;
  for (const auto& [name, error] : sort_errors(report)) {
    errors += fmt::format("\n  {}: {}", name, error);
  }
  if (!errors.empty()) {
    throw WaitError("hand-back failed on these hosts; repeat the command to try again" + errors);
  }
}

}  // namespace overlay::ctl
