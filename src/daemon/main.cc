#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <grpc/support/cpu.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include "bridge/tc_hook.h"
#include "common/program.h"
#include "common/system_error.h"
#include "daemon/adopted/boot_filter.h"
#include "daemon/adopted/unmanaged_host_barrier.h"
#include "daemon/build_codecs.h"
#include "daemon/daemon.h"
#include "daemon/exit_status.h"
#include "daemon/format_names.h"
#include "daemon/handover/device_keeper.h"
#include "daemon/service_user.h"
#include "io/underlay_mtu.h"

// gRPC 1.51 sizes its thread pool and its per-CPU tables by this function, and has no setting for
// them. On 32 cores that is 32 idle threads in a process with one stream, so the executable
// interposes the symbol. See journal/daemon-footprint.md.
extern "C" unsigned gpr_cpu_num_cores() { return 1; }
extern "C" unsigned gpr_cpu_current_cpu() { return 0; }

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// The daemon's main thread can wait for the kernel's RTNL lock for several seconds.
constexpr std::chrono::milliseconds kAdminTimeout = 15s;

std::string get_program_name() {
  const wire::FormatSet formats = wire::get_formats(kBuildCodecs);
  return formats == wire::kAllFormats
             ? "overlayd"
             : fmt::format("overlayd-{}", fmt::join(get_format_names(formats), "-"));
}

void check_credential_files(const Config& config) {
  load_control_keys(config.control_key_file);
  common::validate_tls_files(config.controller.tls_files);
}

/// Continues in a child process. The parent exits with 0 once a byte is written to the returned
/// descriptor, or else with the child's status.
common::FileDescriptor detach_process() {
  std::array<int, 2> ends = {};
  common::check_system_call(::pipe2(ends.data(), O_CLOEXEC), "pipe");
  const common::FileDescriptor reader(ends[0]);
  common::FileDescriptor writer(ends[1]);
  const pid_t child = common::check_system_call(::fork(), "fork");
  if (child == 0) {
    ::setsid();
    return writer;
  }
  writer.reset();
  char byte = 0;
  if (::read(reader.get(), &byte, 1) == 1) {
    std::_Exit(0);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  std::_Exit(WIFEXITED(status) ? WEXITSTATUS(status) : common::kExitFailure);
}

/// Returns why this release cannot serve the host's classifier, if it has one.
std::optional<std::string> find_classifier_conflict(const Config& config) {
  const auto* uplink = std::get_if<io::UdpUplinkConfig>(&config.uplink.device);
  try {
    return uplink != nullptr && uplink->shares_vxlan_port() ? bridge::find_obsolete_classifier()
                                                            : std::nullopt;
  } catch (const std::system_error&) {
    // AdoptedPorts reports the missing capability as the host's error.
    return std::nullopt;
  }
}

int run_daemon(Config config, Daemon::StartMode mode, bool should_detach) {
  check_credential_files(config);
  for (const std::filesystem::path& directory :
       {config.state_directory, config.runtime_directory}) {
    if (const auto conflict = find_user_conflict(directory)) {
      spdlog::error("{}", *conflict);
      return mode == Daemon::StartMode::kHandover ? kExitHandoverFailed : common::kExitInvalidInput;
    }
  }
  if (const auto conflict = find_classifier_conflict(config)) {
    spdlog::error("{}", *conflict);
    return mode == Daemon::StartMode::kHandover ? kExitHandoverFailed : common::kExitInvalidInput;
  }
  if (config.underlay_mtu == 0) {
    config.underlay_mtu_devices = io::find_underlay_devices(config.uplink);
    config.underlay_mtu = io::read_underlay_mtu(config.underlay_mtu_devices);
  }
  // Debian's Abseil otherwise takes one global lock for every lock in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  common::FileDescriptor parent = should_detach ? detach_process() : common::FileDescriptor();
  common::raise_descriptor_limit();
  const Task report_ready = [&parent] {
    ::sd_notify(0, "READY=1");
    if (parent) {
      [[maybe_unused]] const ssize_t ignored_size = ::write(parent.get(), "1", 1);
      parent.reset();
    }
  };
  while (true) {
    if (mode != Daemon::StartMode::kHandover) {
      DescriptorStoreClient(config.runtime_directory).announce_start();
    }
    try {
      Daemon(config, kBuildCodecs, mode, report_ready).run_forever();
    } catch (const RestartRequest&) {
      mode = Daemon::StartMode::kRestart;
      config.underlay_mtu = read_current_mtu(config);
    } catch (const ExitError& error) {
      spdlog::log(error.get_exit_status() == 0 ? spdlog::level::info : spdlog::level::err, "{}",
                  error.what());
      return error.get_exit_status();
    }
  }
}

admin::Response call_running_daemon(const Config& config, const admin::Request& request) {
  admin::Response response =
      AdminChannel::connect_to_daemon(config.runtime_directory).call_daemon(request, kAdminTimeout);
  if (!response.error().empty()) {
    throw std::runtime_error(response.error());
  }
  return response;
}

std::string request_status(const Config& config) {
  admin::Request request;
  request.mutable_get_status();
  return call_running_daemon(config, request).status_json();
}

void print_report(const std::string& json, bool is_json) {
  fmt::print("{}", is_json ? json + "\n" : format_status_text(json));
}

void request_key_reload(const Config& config) {
  admin::Request request;
  request.mutable_reload_keys();
  call_running_daemon(config, request);
}

/// An empty `runtime_directory` stands for that of the configuration, which need not exist.
int run_gate(const std::filesystem::path& config_file, std::filesystem::path runtime_directory) {
  std::optional<Config> config;
  try {
    config = load_config(config_file, wire::get_formats(kBuildCodecs));
  } catch (const common::InputError& error) {
    spdlog::info("cannot ask the lease holders: {}", error.what());
  }
  if (runtime_directory.empty()) {
    runtime_directory = config ? config->runtime_directory : kDefaultRuntimeDirectory;
  }
  if (config &&
      weakly_canonical(config->runtime_directory) != weakly_canonical(runtime_directory)) {
    config.reset();
  }
  use_owner_for_files(runtime_directory);
  int exit_status = 0;
  try {
    install_boot_filter(config_file, runtime_directory);
  } catch (const std::runtime_error& error) {
    // The wait is needed even more if the kernel forwards.
    spdlog::error("guests may run without their rules until overlayd starts: {}", error.what());
    exit_status = common::kExitFailure;
  }
  pass_unmanaged_host_barrier(runtime_directory, config, kBuildCodecs);
  return exit_status;
}

int run_command_line(int argc, char** argv) {
  CLI::App app("The tunnel endpoint of one host", get_program_name());
  app.fallthrough()->require_subcommand(0, 1);
  std::string config_file = kDefaultConfigFile;
  app.add_option("--config", config_file, "The configuration file")->capture_default_str();
  bool is_handover = false;
  bool should_detach = false;
  bool is_json = false;
  CLI::Option* handover =
      app.add_flag("--handover", is_handover, "Take over from the running process");
  app.add_flag("--detach", should_detach,
               "Continue in the background once the handover has succeeded")
      ->needs(handover);

  CLI::App* status = app.add_subcommand("status", "Print the state of the running process");
  status->add_flag("--json", is_json, "Print JSON");
  CLI::App* saved_state = app.add_subcommand("saved-state", "Print what the state file holds");
  saved_state->add_flag("--json", is_json, "Print JSON");
  CLI::App* reload_keys =
      app.add_subcommand("reload-keys", "Make the running process read the control key file again");
  CLI::App* capture =
      app.add_subcommand("capture", "Write the frames of a VM's port to standard output, as pcap");
  std::string vm_name;
  uint32_t max_frame_count = 100'000;
  double capture_seconds = 60;
  uint32_t snapshot_length = 65535;
  capture->add_option("vm", vm_name, "Name of the VM")->required();
  capture->add_option("--count", max_frame_count, "Stop after this many frames")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  capture->add_option("--seconds", capture_seconds, "Stop after this time")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  capture->add_option("--snapshot-length", snapshot_length, "Bytes to keep of each frame")
      ->check(CLI::Range(14, 65535))
      ->capture_default_str();
  CLI::App* check = app.add_subcommand("check", "Validate the configuration and its key files");
  CLI::App* gate = app.add_subcommand(
      "gate",
      "At boot, block the networks with rules, and wait until kernel VXLAN may carry the others");
  std::string runtime_directory;
  gate->add_option("--runtime-directory", runtime_directory,
                   "The one that overlayd last used (default: the configuration's)");
  CLI::App* keep_devices = app.add_subcommand(
      "keep-devices",
      "Keep guests' devices while overlayd is down; overlayd or systemd starts this");
  // The empty group omits it from the help.
  CLI::App* write_state = app.add_subcommand("write-state")->group("");
  std::string state_path;
  write_state->add_option("path", state_path)->required();

  return common::run_program(app, argc, argv, [&] {
    if (is_handover && !app.get_subcommands().empty()) {
      throw common::InputError("--handover cannot be combined with a subcommand");
    }
    if (*keep_devices) {
      run_device_keeper();
      return 0;
    }
    if (*write_state) {
      write_state_from_standard_input(state_path);
      return 0;
    }
    if (*gate) {
      return run_gate(config_file, runtime_directory);
    }
    const Config config = load_config(config_file, wire::get_formats(kBuildCodecs));
    if (*status) {
      print_report(request_status(config), is_json);
    } else if (*saved_state) {
      print_report(format_saved_state_json(StateFile(config).load_state()), is_json);
    } else if (*reload_keys) {
      request_key_reload(config);
    } else if (*capture) {
      admin::CaptureRequest request;
      request.set_vm_name(vm_name);
      request.set_max_frame_count(max_frame_count);
      request.set_snapshot_length(snapshot_length);
      write_capture(config.runtime_directory, request,
                    std::chrono::duration<double>(capture_seconds));
    } else if (*check) {
      check_credential_files(config);
      fmt::print("{} is valid\n", config_file);
    } else {
      return run_daemon(config,
                        is_handover ? Daemon::StartMode::kHandover : Daemon::StartMode::kColdStart,
                        should_detach);
    }
    return 0;
  });
}

}  // namespace
}  // namespace overlay::daemon

int main(int argc, char** argv) { return overlay::daemon::run_command_line(argc, argv); }
