#include <fmt/format.h>
#include <grpc/support/log.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "adopt/commands.h"
#include "common/program.h"

namespace overlay::adopt {
namespace {

constexpr int kExitRefused = 3;
constexpr int kExitNotInEffect = 4;
/// max_packet_lifetime: no two paths differ by more.
constexpr uint32_t kMaxPathDelaySpreadUs = 2'000'000;

class CommandLine {
 public:
  explicit CommandLine(CLI::App& app) : app_(app) {
    app.fallthrough();
    app.require_subcommand(1);
    ctl::add_client_options(app, arguments_.client);
    app.add_flag("--json", arguments_.is_json,
                 "Print the result of take-over, hand-back or status as JSON");
    add_import_options(
        add_command("import", "Print this host's networks and VMs as an inventory", run_import));
    add_join_options(add_command("join", "Join a fleet, and start this host's services", run_join));
    add_agent_options(add_command(
        "agent", "Report this host's ports, and keep the kernel's entries current", run_agent));
    add_sync_options(add_command("sync", "Keep the kernel's forwarding entries current", run_sync));
    CLI::App& take_over = add_command("take-over", "Give the traffic to overlayd", run_take_over);
    add_adoption_options(take_over);
    take_over.add_flag_callback(
        "--clsact", [this] { arguments_.adoption.record.hook_type = bridge::HookType::kClsact; },
        "For Linux before 6.6. Adding the clsact qdisc to a device drops some of its packets");
    take_over.add_flag("--dry-run", arguments_.adoption.is_dry_run,
                       "Only check whether the host can be adopted");
    take_over.add_option("--ignore-mac", arguments_.ignored_macs,
                         "An address outside the inventory that needs no connectivity");
    app.add_subcommand("status", "Print who forwards, and the devices that have the classifier")
        ->callback([this] { selected_command_ = run_status; });
    CLI::App& hand_back = add_command("hand-back", "Give the traffic to the kernel", run_hand_back);
    add_adoption_options(hand_back);
    hand_back.add_flag("--skip-absent", arguments_.adoption.skips_absent_peers,
                       "Give up the frames for the peers that no controller hears");
    add_hook_options(*app.add_subcommand("wait-for-ports",
                                         "Wait until the libvirt domain on stdin can use its ports")
                          ->callback([this] { selected_command_ = run_wait_for_ports; }));
  }

  int run_selected_command() const {
    try {
      selected_command_(arguments_);
      return 0;
    } catch (const RefusalError& error) {
      return report_error(error, kExitRefused);
    } catch (const ctl::WaitError& error) {
      return report_error(error, kExitNotInEffect);
    } catch (const ctl::CallError& error) {
      const grpc::StatusCode code = error.get_status().error_code();
      if (code == grpc::INVALID_ARGUMENT) {
        return report_error(error, common::kExitInvalidInput);
      }
      const bool is_refused = code == grpc::FAILED_PRECONDITION || code == grpc::ABORTED ||
                              code == grpc::PERMISSION_DENIED;
      return report_error(error, is_refused ? kExitRefused : common::kExitFailure);
    }
  }

 private:
  using Command = void (*)(const Arguments&);

  static int report_error(const std::exception& error, int exit_status) {
    fmt::print(stderr, "overlay-adopt: error: {}\n", error.what());
    return exit_status;
  }

  CLI::App& add_command(const std::string& name, const std::string& description, Command run) {
    CLI::App& command = *app_.add_subcommand(name, description);
    command.callback([this, run] { selected_command_ = run; });
    command.add_option("--host", arguments_.host_name, "This host's name in the inventory")
        ->required();
    return command;
  }

  void add_import_options(CLI::App& command) {
    add_address_option(command);
    command.add_option("--mac", arguments_.mac_assignments,
                       "INTERFACE=MAC of a guest that the bridge has no entry for");
    command.add_option("--merge", arguments_.inventory_path, "An inventory file to extend");
    add_hypervisor_options(command);
  }

  void add_hypervisor_options(CLI::App& command) {
    command
        .add_option("--libvirt-directory", arguments_.ports.hypervisors.libvirt,
                    "Where libvirt keeps the status of its running domains")
        ->capture_default_str();
    command
        .add_option("--proxmox-directory", arguments_.ports.hypervisors.proxmox,
                    "Where Proxmox VE keeps the configuration of its guests")
        ->capture_default_str();
    command
        .add_option("--incus-directory", arguments_.ports.hypervisors.incus,
                    "Where Incus keeps its instances")
        ->capture_default_str();
  }

  void add_port_options(CLI::App& command) {
    add_hypervisor_options(command);
    command
        .add_option("--agent-directory", arguments_.ports.agent_directory,
                    "Where the agent leaves its state for the libvirt hook")
        ->capture_default_str();
  }

  void add_hook_options(CLI::App& command) {
    add_daemon_path_options(command);
    add_port_options(command);
    command
        .add_option("--operation", arguments_.hook_operation, "As libvirt passes it to its hook")
        ->check(CLI::IsMember({"start", "started", "stopped"}))
        ->capture_default_str();
  }

  void add_join_options(CLI::App& command) {
    command.add_option("token", arguments_.token, "From `overlayctl host token`, or - to read it")
        ->required();
    command.get_option("--host")->required(false)->description(
        "This host's name in the inventory (default: the machine's)");
    add_address_option(command);
    command.add_option("--rack", arguments_.rack, "Groups hosts for waves and diagnosis");
    command
        .add_option("--config", arguments_.adoption.paths.config_file,
                    "overlayd's configuration, which is created with the directory host beside it")
        ->capture_default_str();
    command.add_flag("--no-start", arguments_.skips_services, "Only write those files");
  }

  void add_address_option(CLI::App& command) {
    command.add_option("--address", arguments_.address,
                       "Underlay IPv4 address (default: that of the VXLAN devices)");
  }

  void add_agent_options(CLI::App& command) {
    command.get_option("--host")->required(false)->description(
        "This host's name (default: take it, the controllers and the credentials from --config)");
    add_daemon_path_options(command);
    add_port_options(command);
    add_entry_options(command, "Check the entries and the ports after this many seconds (5)");
  }

  void add_entry_options(CLI::App& command, const std::string& interval_help) {
    command.add_option("--interval", arguments_.interval_seconds, interval_help)
        ->check(CLI::Range(0.1, 86400.0));
    command.add_flag("--force", arguments_.adoption.is_forced,
                     "Replace other programs' entries, and remove those that the inventory lacks");
  }

  void add_sync_options(CLI::App& command) {
    command.add_option("--inventory", arguments_.inventory_path,
                       "Read this file instead of asking a controller");
    command.add_flag("--dry-run", arguments_.is_dry_run,
                     "Print the changes as input for `bridge -batch` and make none");
    add_entry_options(command, "Keep running, and check the entries after this many seconds");
  }

  void add_daemon_path_options(CLI::App& command) {
    command
        .add_option("--runtime-directory", arguments_.adoption.paths.runtime_directory,
                    "As in overlayd.toml")
        ->capture_default_str();
    command
        .add_option("--config", arguments_.adoption.paths.config_file,
                    "overlayd's configuration, read if overlayd has not run since a reboot")
        ->capture_default_str();
  }

  void add_adoption_options(CLI::App& command) {
    AdoptionOptions& options = arguments_.adoption;
    add_daemon_path_options(command);
    command.add_option(
        "--uplink", options.record.uplink_names,
        "A device on which VXLAN arrives (default: the one with the host's address)");
    command
        .add_option("--path-delay-spread-us", options.path_delay_spread_us,
                    "Largest difference between the delays of two paths to one peer (default: "
                    "measured)")
        ->check(CLI::Range(0U, kMaxPathDelaySpreadUs));
    command.add_flag("--force", options.is_forced, "Proceed although some traffic will be cut off");
  }

  CLI::App& app_;
  Arguments arguments_;
  Command selected_command_ = nullptr;
};

}  // namespace
}  // namespace overlay::adopt

int main(int argc, char** argv) {
  // The error of a failed call repeats what gRPC would log for each attempt.
  gpr_set_log_function([](gpr_log_func_args* entry) { spdlog::debug("gRPC: {}", entry->message); });
  // overlayd reads the adoption record as its own user.
  umask(022);
  CLI::App app("Moves a host between kernel VXLAN and overlayd while its VMs run", "overlay-adopt");
  overlay::adopt::CommandLine command_line(app);
  return overlay::common::run_program(app, argc, argv,
                                      [&] { return command_line.run_selected_command(); });
}
