#include "controller/adoption/fleet_service.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/address.h"
#include "common/certificates.h"
#include "common/file.h"
#include "controller/adoption/owners.h"
#include "controller/adoption/wave_adoption.h"
#include "controller/authentication.h"
#include "controller/call_status.h"
#include "controller/identity.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;
using inventory::RequestError;

constexpr std::chrono::seconds kMaxTokenValidity = std::chrono::days(7);
constexpr auto kChangeTimeout = 10s;
constexpr auto kReportPollInterval = 20ms;
/// Longer than the command's own default timeout.
constexpr auto kCommandTimeout = 90s;
/// A hand-back detaches up to seven programs for each VM, and Linux waits for an RCU grace period
/// after each.
constexpr auto kHandBackTimeoutPerVm = 500ms;

int64_t get_unix_time() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

std::string require_operator(const grpc::ServerContext& context) {
  const std::optional<std::string> name = find_client_name(context, kOperatorUriPrefix);
  if (!name) {
    throw AccessError("the call needs an operator's certificate");
  }
  return *name;
}

uint64_t read_token_series(Replica& replica) {
  replica.synchronize();
  return replica.read_state([](const FleetState& state) { return state.token_series; });
}

/// Returns the only host that the token admits, or "". A connection can outlast its certificate.
std::string require_token(const grpc::ServerContext& context, Replica& replica) {
  const std::vector<std::string> fields =
      absl::StrSplit(find_client_name(context, kJoinUriPrefix).value_or(""), '/');
  int64_t expiry_time = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &expiry_time) ||
      get_unix_time() > expiry_time) {
    throw AccessError("the call needs a join token that has not expired");
  }
  if (fields[1] != std::to_string(read_token_series(replica))) {
    throw AccessError("the join token has been revoked; get another with 'overlayctl host token'");
  }
  return fields[2];
}

common::Identity load_authority(const std::filesystem::path& directory) {
  if (!exists(directory / kCaKeyFileName)) {
    throw RequestError(RequestError::kRefused,
                       "the controller has no ca.key; run 'overlayctl credentials DIRECTORY "
                       "--allow-join', and copy DIRECTORY/controller to every controller again");
  }
  return common::load_authority(directory / kCaKeyFileName, directory / kCaFileName);
}

/// Only the holder of the key can repeat the request that has added its host.
uint64_t make_request_id(const api::JoinRequest& request) {
  const std::string text = fmt::format("{}/{}/{}", request.host().name(), request.host().address(),
                                       request.public_key());
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest[0];
}

schema::Host make_host(const schema::Host& requested) {
  schema::Host host;
  host.set_name(requested.name());
  host.set_address(requested.address());
  host.set_rack(requested.rack());
  host.set_underlay_mtu(requested.underlay_mtu());
  host.set_vxlan_port(requested.vxlan_port());
  host.set_unmanaged(true);
  host.set_reports_ports(true);
  inventory::validate_host(host);
  return host;
}

/// Adds an error for each of `names` that has none, and does not report its hand-back in time.
void wait_for_hand_back_reports(Replica& replica, std::vector<std::string> names,
                                api::HostCommandReport& report) {
  for (const Clock::time_point deadline = Clock::now() + kChangeTimeout; Clock::now() < deadline;
       std::this_thread::sleep_for(kReportPollInterval)) {
    replica.synchronize();
    replica.read_state([&](const FleetState& state) {
      std::erase_if(names, [&](const std::string& name) {
        const inventory::HostEntry* entry = state.inventory.find_host(name);
        return report.errors().contains(name) || entry == nullptr ||
               !needs_hand_back(state, entry->host);
      });
    });
    if (names.empty()) {
      return;
    }
  }
  for (const std::string& name : names) {
    (*report.mutable_errors())[name] = "it is still adopted after its hand-back";
  }
}

}  // namespace

grpc::Status FleetService::IssueToken(grpc::ServerContext* context,
                                      const api::TokenRequest* request, api::JoinToken* response) {
  return run_call([&] {
    const std::string operator_name = require_operator(*context);
    const std::chrono::seconds validity(request->validity_seconds());
    if (validity == 0s || validity > kMaxTokenValidity) {
      throw RequestError(RequestError::kInvalid, "a token is valid for 1 s to 7 days");
    }
    if (!request->host_name().empty()) {
      inventory::validate_name("host", request->host_name());
    }
    const common::Key key = common::generate_key();
    response->set_certificate(common::encode_certificate(common::issue_certificate(
        load_authority(credentials_directory_), key,
        {.role = "join token",
         .names = fmt::format("URI:{}{}/{}/{}", kJoinUriPrefix, get_unix_time() + validity.count(),
                              read_token_series(replica_), request->host_name()),
         .validity = validity})));
    response->set_key(common::encode_private_key(key));
    response->set_ca_certificates(common::read_file(credentials_directory_ / kCaFileName));
    spdlog::info("issued a join token to {}, valid for {} s", operator_name, validity.count());
  });
}

void FleetService::add_host(const api::JoinRequest& request, bool may_exist) {
  const schema::Host host = make_host(request.host());
  const uint64_t request_id = make_request_id(request);
  std::optional<uint32_t> listed_address;
  bool is_repeat = false;
  bool has_added_host = false;
  bool is_above_switched = false;
  replica_.synchronize();
  replica_.read_state([&](const FleetState& state) {
    if (const inventory::HostEntry* entry = state.inventory.find_host(host.name())) {
      listed_address = entry->host.address();
    }
    const schema::RequestRecord* record = state.requests.find_record(request_id);
    is_repeat = record != nullptr;
    is_above_switched = state.rollout.fleet_target > schema::STAGE_SWITCHED;
    has_added_host = is_repeat && record->response().is_changed();
  });

  api::ChangeRequest change;
  const auto make_change = [&] {
    return replica_.make_change(change, "join token", Clock::now() + kChangeTimeout).is_changed();
  };
  if (!listed_address && is_above_switched) {
    inventory::reject_entry(
        "host", host.name(),
        fmt::format("a new host cannot be unmanaged while the fleet is above stage switched; run "
                    "'overlayctl host add {0} --address {1} --reports-ports', and use a token from "
                    "'overlayctl host token --host {0}'",
                    host.name(), common::format_ipv4(host.address())),
        RequestError::kRefused);
  } else if (!listed_address) {
    // The record of an earlier join says nothing of a host that has been removed since.
    change.set_request_id(is_repeat ? 0 : request_id);
    *change.mutable_edit()->mutable_add()->add_hosts() = host;
    // It changes nothing if another join has added the same host meanwhile.
    has_added_host = make_change();
  } else if (listed_address != host.address()) {
    inventory::reject_entry(
        "host", host.name(),
        "its address in the inventory is " + common::format_ipv4(*listed_address),
        RequestError::kRefused);
  } else if (may_exist) {
    change.mutable_edit()->mutable_set_reports_ports()->set_name(host.name());
    change.mutable_edit()->mutable_set_reports_ports()->set_value(true);
    make_change();
  }
  if (!has_added_host && !may_exist) {
    inventory::reject_entry(
        "host", host.name(),
        "already in the inventory; use a token from 'overlayctl host token --host NAME'",
        RequestError::kRefused);
  }
}

grpc::Status FleetService::JoinFleet(grpc::ServerContext* context, const api::JoinRequest* request,
                                     api::JoinResponse* response) {
  return run_call([&] {
    const std::string only_name = require_token(*context, replica_);
    const std::string& name = request->host().name();
    if (!only_name.empty() && only_name != name) {
      throw AccessError(fmt::format("the token admits only host '{}'", only_name));
    }
    const common::Identity authority = load_authority(credentials_directory_);
    const common::Key key = common::decode_public_key(request->public_key());
    response->set_control_key(common::read_file(credentials_directory_ / kControlKeyFileName));
    response->set_ca_certificates(common::read_file(credentials_directory_ / kCaFileName));
    add_host(*request, /*may_exist=*/!only_name.empty());
    response->set_certificate(common::format_pem(common::issue_certificate(
        authority, key, {"host", fmt::format("URI:{}{}", kHostUriPrefix, name)})));
  });
}

api::HostCommandReport FleetService::run_commands(const std::vector<std::string>& host_names,
                                                  schema::AdoptionCommand::Action action,
                                                  const api::HostCommandRequest& request,
                                                  Clock::duration timeout) {
  api::HostCommandReport report;
  report.set_host_count(host_names.size());
  const std::shared_ptr<const Presence> presence = replica_.get_directory().get_presence();
  std::map<std::string, schema::Command> commands;
  for (const std::string& name : host_names) {
    if (presence->contains(get_agent_key(name))) {
      schema::AdoptionCommand& command = *commands[get_agent_key(name)].mutable_adoption();
      command.set_action(action);
      *command.mutable_options() = request.options();
    } else {
      (*report.mutable_errors())[name] = "its agent is not connected";
    }
  }
  const auto results = replica_.get_broker().run_commands(commands, timeout);
  for (const std::string& name : host_names) {
    if (const auto result = results.find(get_agent_key(name));
        result != results.end() && !result->second.error().empty()) {
      (*report.mutable_errors())[name] = result->second.error();
    }
  }
  return report;
}

grpc::Status FleetService::CheckHosts(grpc::ServerContext* context,
                                      const api::HostCommandRequest* request,
                                      api::HostCommandReport* response) {
  return run_call([&] {
    require_operator(*context);
    replica_.synchronize();
    *response = run_commands(replica_.read_state(list_adoptable_hosts),
                             schema::AdoptionCommand::ACTION_CHECK, *request, kCommandTimeout);
  });
}

grpc::Status FleetService::HandBackHosts(grpc::ServerContext* context,
                                         const api::HostCommandRequest* request,
                                         api::HostCommandReport* response) {
  return run_call([&] {
    require_operator(*context);
    replica_.synchronize();
    std::vector<std::string> names;
    std::vector<std::string> manual_names;
    size_t max_vm_count = 0;
    replica_.read_state([&](const FleetState& state) {
      for (const auto& [name, entry] : state.inventory.get_hosts()) {
        if (!entry.host.reports_ports() && is_adopted(state, entry.host)) {
          manual_names.push_back(name);
        } else if (entry.host.reports_ports() && name > request->last_host_name() &&
                   needs_hand_back(state, entry.host)) {
          names.push_back(name);
          max_vm_count = std::max(max_vm_count, entry.interfaces.size());
        }
      }
    });
    std::ranges::sort(names);
    const bool has_more =
        request->max_host_count() != 0 && names.size() > request->max_host_count();
    names.resize(has_more ? request->max_host_count() : names.size());
    *response =
        run_commands(names, schema::AdoptionCommand::ACTION_HAND_BACK, *request,
                     kCommandTimeout + static_cast<int>(max_vm_count) * kHandBackTimeoutPerVm);
    wait_for_hand_back_reports(replica_, names, *response);
    response->set_last_host_name(has_more ? names.back() : "");
    response->mutable_manual_hosts()->Assign(manual_names.begin(), manual_names.end());
  });
}

}  // namespace overlay::controller
