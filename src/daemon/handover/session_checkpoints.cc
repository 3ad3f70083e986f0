#include "daemon/handover/session_checkpoints.h"

#include <spdlog/spdlog.h>

#include "io/vhost/port.h"

namespace overlay::daemon {
namespace {

using io::vhost::VhostUserPort;

std::string get_session_name(const schema::Vm& vm, const std::string& network_name) {
  return fmt::format("{}{}-{:012x} {} {}", kSessionPrefix, vm.vni(), vm.mac(), network_name,
                     vm.name());
}

}  // namespace

void SessionCheckpoints::fetch_sessions() {
  if (!std::exchange(has_fetched_sessions_, true)) {
    fetched_sessions_ = keeper_.fetch_devices(kFetchSessionsRequest);
  }
}

void SessionCheckpoints::resume_session(const schema::Vm& vm, const std::string& network_name,
                                        io::Port& port) {
  auto fetched = fetched_sessions_.extract(get_session_name(vm, network_name));
  try {
    if (fetched) {
      static_cast<VhostUserPort&>(port).resume_session(std::move(fetched.mapped()));
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("the guest of VM '{}' must reconnect: {}", vm.name(), error.what());
  }
}

void SessionCheckpoints::update_checkpoint(const schema::Vm& vm, const std::string& network_name,
                                           io::Port& port) {
  auto& vhost_port = static_cast<VhostUserPort&>(port);
  const std::string name = get_session_name(vm, network_name);
  if (vhost_port.has_current_checkpoint() && keeper_.has_device(name)) {
    return;
  }
  try {
    if (std::optional<io::vhost::Checkpoint> checkpoint = vhost_port.take_checkpoint()) {
      checkpoint->session.descriptors.push_back(std::move(checkpoint->obsolescence_event));
      keeper_.store_device(name, std::move(checkpoint->session));
    }
  } catch (const std::system_error& error) {
    spdlog::debug("no checkpoint for VM '{}': {}", vm.name(), error.what());
  }
}

}  // namespace overlay::daemon
