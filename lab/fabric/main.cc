#include <fmt/format.h>
#include <malloc.h>
#include <sys/signalfd.h>

#include <csignal>
#include <iostream>

#include "common/file.h"
#include "common/program.h"
#include "common/system_error.h"
#include "lab/fabric/control_server.h"

namespace overlay::fabric {
namespace {

Config load_config(const std::filesystem::path& path) {
  const std::string text = common::read_file(path);
  try {
    return parse_config(nlohmann::json::parse(text));
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

/// Call before any thread starts, since threads inherit the signal mask.
common::FileDescriptor capture_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return common::check_descriptor(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd");
}

/// On a busy virtual machine a page fault can take 30 us. A queue that grows into new memory then
/// slows the fabric, which makes the queue grow further.
void reserve_heap() {
  constexpr int kReserveSize = 256 << 20;
  constexpr int kBlockSize = 16 << 20;
  ::mallopt(M_ARENA_MAX, 1);
  ::mallopt(M_MMAP_THRESHOLD, 2 * kBlockSize);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kReserveSize);
  const std::vector blocks(kReserveSize / kBlockSize, std::vector<char>(kBlockSize, 1));
}

int run_fabric(const std::filesystem::path& config_path) {
  common::raise_descriptor_limit();
  Config config = load_config(config_path);
  if (config.machines.size() > 1) {
    reserve_heap();
  }
  const common::FileDescriptor signals = capture_stop_signals();
  ControlServer server(config.control_socket);
  Fabric fabric(std::move(config),
                [&](const nlohmann::json& event) { server.publish_event(event); });
  std::cout << "ready" << std::endl;
  server.serve_clients(fabric, signals.get());
  return 0;
}

}  // namespace
}  // namespace overlay::fabric

int main(int argc, char** argv) {
  CLI::App app("The lab's simulated underlay network", "overlay-fabric");
  std::string config_path;
  app.add_option("--config", config_path, "JSON configuration file")->required();
  return overlay::common::run_program(app, argc, argv,
                                      [&] { return overlay::fabric::run_fabric(config_path); });
}
