#include "daemon/session_checkpoints.h"

#include <spdlog/spdlog.h>

namespace overlay::daemon {
namespace {

std::string get_checkpoint_name(datapath::VmKey vm, const std::string& network_name) {
  return fmt::format("{}-{:012x}-{}", vm.vni, vm.mac, network_name);
}

}  // namespace

void SessionCheckpoints::store_session(datapath::VmKey vm, const std::string& network_name,
                                       io::Port& port) {
  // After a handover, a later port must not take this process's own checkpoints.
  finish_round();
  try {
    if (auto checkpoint = port.create_checkpoint()) {
      keeper_.store_checkpoint(get_checkpoint_name(vm, network_name), std::move(*checkpoint));
    }
  } catch (const std::system_error& error) {
    spdlog::warn("cannot export a vhost-user session: {}", error.what());
  }
}

void SessionCheckpoints::restore_session(datapath::VmKey vm, const std::string& network_name,
                                         io::Port& port) {
  if (!inherited_checkpoints_) {
    inherited_checkpoints_ = keeper_.take_checkpoints();
  }
  try {
    if (auto node = inherited_checkpoints_->extract(get_checkpoint_name(vm, network_name))) {
      port.restore_checkpoint(std::move(node.mapped()));
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot continue a vhost-user session: {}", error.what());
  }
}

}  // namespace overlay::daemon
