#include "adopt/boot_gate.h"

#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <array>

#include "common/system_error.h"
#include "daemon/config.h"

namespace overlay::adopt {
namespace {

constexpr const char* kUnitName = "overlay-gate.service";

bool run_systemctl(const char* verb) {
  const std::array<const char*, 5> arguments{"systemctl", "--quiet", verb, kUnitName, nullptr};
  pid_t pid = 0;
  int status = 0;
  return posix_spawnp(&pid, arguments[0], nullptr, nullptr,
                      const_cast<char* const*>(arguments.data()), environ) == 0 &&
         common::retry_on_interrupt([&] { return waitpid(pid, &status, 0); }) == pid && status == 0;
}

}  // namespace

void set_boot_gate_enabled(const std::filesystem::path& runtime_directory, bool is_enabled) {
  if (weakly_canonical(runtime_directory / "") !=
      weakly_canonical(std::filesystem::path(daemon::kDefaultRuntimeDirectory) / "")) {
    return;
  }
  if (is_enabled && !run_systemctl("enable")) {
    spdlog::warn(
        "cannot enable {}; run `overlayd gate` in any boot without overlayd, before the VXLAN "
        "devices come up",
        kUnitName);
  } else if (!is_enabled && !run_systemctl("disable")) {
    spdlog::warn("cannot disable {}, which delays the network at boot by 5.1 s", kUnitName);
  }
}

}  // namespace overlay::adopt
