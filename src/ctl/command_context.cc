#include "ctl/command_context.h"

#include <absl/strings/ascii.h>

#include "common/file.h"
#include "common/program.h"
#include "common/toml_reader.h"
#include "ctl/text_output.h"
#include "inventory/request_error.h"
#include "protocol/stage.h"
#include "schema/message_json.h"

namespace overlay::ctl {
namespace {

schema::Stage find_stage(std::string_view name) {
  return static_cast<schema::Stage>(
      std::ranges::find(protocol::kStageInfo, name, &protocol::StageInfo::name) -
      protocol::kStageInfo.begin());
}

/// What --wait waits for after `request`. Nothing if the change is already in effect.
std::optional<api::WaitRequest> make_wait_request(const api::ChangeRequest& request,
                                                  const api::ChangeResponse& response) {
  api::WaitRequest wait;
  *wait.mutable_hosts() = response.affected_hosts();
  wait.set_needs_open_formats(!request.has_edit());
  switch (request.kind_case()) {
    case api::ChangeRequest::kEdit:
      if (response.affected_hosts().empty()) {
        return std::nullopt;
      }
      wait.set_revision(response.revision());
      wait.set_needs_all_ports(request.edit().has_replace());
      for (const schema::VmSpec& spec : request.edit().add().vms()) {
        wait.add_port_vms(spec.vm().name());
      }
      if (request.edit().has_move_vm()) {
        wait.add_port_vms(request.edit().move_vm().name());
      }
      if (request.edit().has_set_managed()) {
        wait.add_confirming_hosts(request.edit().set_managed().name());
      }
      return wait;
    case api::ChangeRequest::kSetStage:
      wait.set_expected_target(request.set_stage().stage());
      wait.set_needs_targets(true);
      return wait;
    case api::ChangeRequest::kRollBack:
      if (!response.target().empty()) {
        wait.set_max_target(find_stage(response.target()));
      }
      wait.set_needs_targets(!response.affected_hosts().empty());
      return wait;
    case api::ChangeRequest::kConfirmStore:
    case api::ChangeRequest::kRevokeJoinTokens:
      return std::nullopt;
    case api::ChangeRequest::kStartRollout:
    case api::ChangeRequest::kResumeRollout:
      wait.set_needs_waves(true);
      return wait;
    default:
      wait.set_needs_targets(true);
      return wait;
  }
}

int report_error(const std::string& message, int exit_status) {
  fmt::print(stderr, "overlayctl: error: {}\n", escape_control_characters(message));
  return exit_status;
}

}  // namespace

CommandContext::CommandContext(CLI::App& app) {
  app.fallthrough();
  app.require_subcommand(1);
  add_client_options(app, client_options_);
  app.add_flag("--json", is_json_, "Print JSON");
}

CLI::App& CommandContext::add_group(CLI::App& parent, const std::string& name,
                                    const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

CLI::App& CommandContext::add_command(CLI::App& parent, const std::string& name,
                                      const std::string& description, std::function<void()> run) {
  return *parent.add_subcommand(name, description)->callback([this, run = std::move(run)] {
    selected_command_ = run;
  });
}

CLI::App& CommandContext::add_change_command(
    CLI::App& parent, const std::string& name, const std::string& description,
    std::function<void(api::ChangeRequest&)> fill_request) {
  CLI::App& command =
      add_command(parent, name, description, [this, fill_request = std::move(fill_request)] {
        api::ChangeRequest request;
        fill_request(request);
        make_change(std::move(request));
      });
  command.add_flag("--dry-run", change_options_.is_dry_run,
                   "Check and describe the change without making it");
  command.add_flag("--wait", change_options_.waits, "Return once the change is in effect");
  command.add_flag("--skip-absent", change_options_.skips_absent_hosts,
                   "With --wait: do not wait for disconnected hosts");
  command.add_flag("--accept-mtu-reduction", change_options_.accepts_mtu_reduction,
                   "Proceed although a VM's usable MTU falls");
  return command;
}

void CommandContext::make_change(api::ChangeRequest request) {
  // protobuf refuses to parse a string that is not UTF-8. An inventory file was checked when read.
  if (!request.edit().has_replace() &&
      !api::ChangeRequest().ParseFromString(request.SerializeAsString())) {
    throw common::InputError("an argument is not valid UTF-8");
  }
  request.set_is_dry_run(change_options_.is_dry_run);
  request.set_accepts_mtu_reduction(change_options_.accepts_mtu_reduction);
  change_options_.waits |= finish_change != nullptr;
  const api::ChangeResponse response = get_client().make_change(request, change_options_.waits);
  print_result(response, format_change(response));
  if (!change_options_.waits || change_options_.is_dry_run) {
    return;
  }
  if (std::optional<api::WaitRequest> wait = make_wait_request(request, response)) {
    wait->set_skips_absent_hosts(change_options_.skips_absent_hosts);
    // A hand-back names the hosts that fail, and goes on with the others.
    wait->set_skips_failed_hosts(finish_change != nullptr);
    *wait->mutable_required_hosts() = response.required_hosts();
    try {
      get_client().wait_until(*std::move(wait));
    } catch (const CallError& error) {
      throw WaitError(fmt::format("the change was accepted, but then {}", error.what()));
    }
  }
  if (finish_change) {
    finish_change();
  }
}

int CommandContext::run_selected_command() {
  try {
    selected_command_();
    return 0;
  } catch (const WaitError& error) {
    return report_error(error.what(), kExitNotInEffect);
  } catch (const std::invalid_argument& error) {
    return report_error(error.what(), common::kExitInvalidInput);
  } catch (const inventory::RequestError& error) {
    const bool is_invalid = error.get_kind() == inventory::RequestError::kInvalid;
    return report_error(error.what(), is_invalid ? common::kExitInvalidInput : kExitRefused);
  } catch (const CallError& error) {
    const grpc::Status& status = error.get_status();
    const std::string location = locate_entry && !status.error_details().empty()
                                     ? locate_entry(status.error_details()) + ": "
                                     : "";
    switch (status.error_code()) {
      case grpc::INVALID_ARGUMENT:
        return report_error(location + error.what(), common::kExitInvalidInput);
      case grpc::UNIMPLEMENTED:
        return report_error("the controller lacks this feature; upgrade it to " OVERLAY_VERSION,
                            kExitRefused);
      case grpc::FAILED_PRECONDITION:
      case grpc::ABORTED:
      case grpc::PERMISSION_DENIED:
        return report_error(location + error.what(), kExitRefused);
      default:
        return report_error(error.what(), common::kExitFailure);
    }
  }
}

OperatorClient& CommandContext::get_client() {
  if (!client_) {
    client_.emplace(client_options_);
  }
  return *client_;
}

void CommandContext::print_result(const google::protobuf::Message& message,
                                  const std::string& text) const {
  common::write_all(
      STDOUT_FILENO,
      is_json_ ? schema::convert_to_json(message).dump() + "\n" : escape_control_characters(text),
      "standard output");
}

CLI::Option* add_stage_option(CLI::App& command, const std::string& name,
                              std::function<void(schema::Stage)> set_stage,
                              const std::string& description) {
  std::vector<std::string> names;
  names.reserve(protocol::kStageInfo.size());
  for (const protocol::StageInfo& stage : protocol::kStageInfo) {
    names.emplace_back(stage.name);
  }
  return command
      .add_option_function<std::string>(
          name,
          [set_stage = std::move(set_stage)](const std::string& value) {
            set_stage(find_stage(absl::AsciiStrToLower(value)));
          },
          description)
      ->check(CLI::IsMember(names, CLI::ignore_case));
}

}  // namespace overlay::ctl
