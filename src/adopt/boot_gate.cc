#include "adopt/boot_gate.h"

#include <spdlog/spdlog.h>

#include "adopt/subprocess.h"
#include "daemon/config.h"

namespace overlay::adopt {
namespace {

constexpr const char* kUnitName = "overlay-gate.service";

bool run_systemctl(const char* verb) {
  try {
    return run_process({"systemctl", "--quiet", verb, kUnitName}).is_success;
  } catch (const std::system_error&) {
    return false;
  }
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
