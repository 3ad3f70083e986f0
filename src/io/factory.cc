#include "io/factory.h"

#include <fmt/format.h>

#include "io/ethernet/uplink.h"
#include "io/udp/uplink.h"

namespace overlay::io {
namespace {

std::vector<std::unique_ptr<Uplink>> make_uplinks(const UplinkConfig& config,
                                                  std::vector<ExportedDevice> exported) {
  if (config.worker_count < 1 || config.worker_count > wire::kMaxWorkerCount) {
    throw std::runtime_error(fmt::format("the worker count is {}, expected 1 to {}",
                                         config.worker_count, wire::kMaxWorkerCount));
  }
  return std::holds_alternative<UdpUplinkConfig>(config.device)
             ? udp::make_uplinks(config, std::move(exported))
             : ethernet::make_uplinks(config, std::move(exported));
}

}  // namespace

std::vector<std::unique_ptr<Uplink>> create_uplinks(const UplinkConfig& config) {
  return make_uplinks(config, {});
}

std::vector<std::unique_ptr<Uplink>> import_uplinks(const UplinkConfig& config,
                                                    std::vector<ExportedDevice> exported) {
  if (exported.size() != config.worker_count) {
    throw std::runtime_error(fmt::format("a handover cannot change the worker count from {} to {}",
                                         exported.size(), config.worker_count));
  }
  return make_uplinks(config, std::move(exported));
}

}  // namespace overlay::io
