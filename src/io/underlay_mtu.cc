#include "io/underlay_mtu.h"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include "io/interface_request.h"
#include "io/sending_interfaces.h"

namespace overlay::io {
namespace {

constexpr uint32_t kDefaultUnderlayMtu = 1600;

}  // namespace

std::set<std::string> find_underlay_devices(const UplinkConfig& config) {
  if (const auto* xdp = std::get_if<XdpUplinkConfig>(&config.device)) {
    return {xdp->interface};
  }
  return std::holds_alternative<UdpUplinkConfig>(config.device)
             ? find_sending_interfaces(config.address).names
             : std::set<std::string>();
}

uint32_t read_underlay_mtu(const std::set<std::string>& names) {
  uint32_t mtu = names.empty() ? kDefaultUnderlayMtu : 0;
  for (const std::string& name : names) {
    mtu = std::max<uint32_t>(
        mtu, run_interface_request(SIOCGIFMTU, make_interface_request(name)).ifr_mtu);
  }
  if (mtu < kMinUnderlayMtu) {
    throw std::runtime_error(fmt::format("the MTU of {} is {}, and the underlay needs at least {}",
                                         fmt::join(names, ", "), mtu, kMinUnderlayMtu));
  }
  return std::min(mtu, kMaxUnderlayMtu);
}

}  // namespace overlay::io
