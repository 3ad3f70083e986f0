#include "io/ethernet/adapter.h"

#include <fmt/format.h>

#include "io/vhost/backend.h"

namespace overlay::io::ethernet {
namespace {

class VhostUserAdapter final : public Adapter {
 public:
  void export_state(state::EthernetUplink& state, ExportWriter& writer) const override {
    for (const auto& link : links) {
      static_cast<const vhost::Backend&>(*link).export_state(*state.add_vhost_backends(), writer);
    }
  }
};

}  // namespace

std::unique_ptr<Adapter> make_vhost_user_adapter(const UplinkConfig& config, ExportReader* reader) {
  const auto& device = std::get<VhostUserUplinkConfig>(config.device);
  const size_t socket_count = device.socket_paths.size();
  if (socket_count < 1 || socket_count > config.worker_count) {
    throw std::runtime_error(fmt::format("the vhost-user uplink has {} sockets, expected 1 to {}",
                                         socket_count, config.worker_count));
  }
  auto adapter = std::make_unique<VhostUserAdapter>();
  adapter->mac = device.mac.value_or(wire::MacAddress{0x0200} << 32 | config.address);
  for (size_t index = 0; index < socket_count; ++index) {
    adapter->transmit_links.push_back(index);
  }
  if (reader == nullptr) {
    for (const auto& path : device.socket_paths) {
      adapter->links.push_back(std::make_unique<vhost::Backend>(path, kMaxLinkFrameSize));
    }
    return adapter;
  }
  for (const auto& state : reader->get_state().ethernet_uplink().vhost_backends()) {
    adapter->links.push_back(std::make_unique<vhost::Backend>(state, *reader, kMaxLinkFrameSize));
  }
  if (adapter->links.size() != socket_count) {
    throw std::runtime_error(fmt::format(
        "a handover cannot change the number of vhost-user uplink sockets from {} to {}",
        adapter->links.size(), socket_count));
  }
  return adapter;
}

}  // namespace overlay::io::ethernet
