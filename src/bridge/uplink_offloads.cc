#include "bridge/uplink_offloads.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <spdlog/spdlog.h>

#include <array>

#include "io/interface_request.h"

namespace overlay::bridge {
namespace {

/// An ethtool request, whose arrays follow its header.
template <typename Header>
class EthtoolRequest {
 public:
  Header* operator->() { return reinterpret_cast<Header*>(storage_.data()); }
  void run_request(const Link& link) {
    ifreq request = io::make_interface_request(link.name);
    request.ifr_data = storage_.data();
    io::run_interface_request(SIOCETHTOOL, request);
  }

 private:
  /// Linux has 64 features.
  alignas(8) std::array<char, sizeof(Header) + size_t{512} * ETH_GSTRING_LEN> storage_{};
};

struct FeaturePosition {
  uint32_t block_count;
  uint32_t block_index;
  uint32_t mask;
};

/// The position is the same for all devices.
FeaturePosition find_feature(const Link& link, std::string_view feature_name) {
  EthtoolRequest<ethtool_gstrings> names;
  names->cmd = ETHTOOL_GSTRINGS;
  names->string_set = ETH_SS_FEATURES;
  names.run_request(link);
  for (uint32_t index = 0; index < names->len; ++index) {
    if (reinterpret_cast<const char*>(&names->data[size_t{index} * ETH_GSTRING_LEN]) ==
        feature_name) {
      return {(names->len + 31) / 32, index / 32, 1U << index % 32};
    }
  }
  throw std::runtime_error(fmt::format("the kernel has no feature {}", feature_name));
}

void turn_off_feature(const Link& link, std::string_view name, const FeaturePosition& feature) {
  EthtoolRequest<ethtool_gfeatures> state;
  state->cmd = ETHTOOL_GFEATURES;
  state->size = feature.block_count;
  state.run_request(link);
  if ((state->features[feature.block_index].active & feature.mask) == 0) {
    return;
  }
  EthtoolRequest<ethtool_sfeatures> change;
  change->cmd = ETHTOOL_SFEATURES;
  change->size = feature.block_count;
  change->features[feature.block_index].valid = feature.mask;
  change.run_request(link);
  spdlog::info("turned {} off on {}", name, link.name);
}

}  // namespace

std::vector<const Link*> list_receiving_devices(std::span<const Link> links, const Link& device) {
  std::vector<const Link*> devices = {&device};
  for (const Link& lower : links) {
    const bool is_parent = device.kind != "veth" && lower.ifindex == device.parent_ifindex &&
                           lower.ifindex != device.ifindex;
    if (lower.master_ifindex == device.ifindex || is_parent) {
      std::ranges::copy(list_receiving_devices(links, lower), std::back_inserter(devices));
    }
  }
  return devices;
}

void turn_off_gro_lists(std::span<const Link> links, const Link& uplink) {
  constexpr std::string_view kName = "rx-gro-list";
  static const FeaturePosition feature = find_feature(uplink, kName);
  for (const Link* link : list_receiving_devices(links, uplink)) {
    turn_off_feature(*link, kName, feature);
  }
}

void turn_off_gro(const Link& device) {
  constexpr std::string_view kName = "rx-gro";
  static const FeaturePosition feature = find_feature(device, kName);
  turn_off_feature(device, kName, feature);
}

}  // namespace overlay::bridge
