#include "bridge/port_marks.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "bridge/vxlan_network.h"
#include "schema/host_api.pb.h"

namespace overlay::bridge {
namespace {

std::string_view get_prefix(PortMark mark) {
  constexpr std::array kPrefixes = {"overlay-guest-", "overlay-tags-", "overlay-chosen-"};
  return kPrefixes.at(static_cast<size_t>(mark));
}

std::string make_name(const Link& port, PortMark mark, uint64_t value) {
  return fmt::format("{}{:012x}-{}", get_prefix(mark), value, port.ifindex);
}

uint64_t hash_tags(const google::protobuf::RepeatedField<uint32_t>& values,
                   const google::protobuf::RepeatedPtrField<std::string>& names) {
  const std::string text = fmt::format("{} {}", fmt::join(values, ","), fmt::join(names, ","));
  return XXH64(text.data(), text.size(), 0) | 1;
}

}  // namespace

uint64_t read_port_mark(const Link& port, PortMark mark) {
  for (const std::string& name : port.alternative_names) {
    if (name.starts_with(get_prefix(mark))) {
      uint64_t value = 0;
      std::from_chars(name.data() + get_prefix(mark).size(), name.data() + name.size(), value, 16);
      return value;
    }
  }
  return 0;
}

void write_port_mark(Netlink& netlink, const Link& port, PortMark mark, uint64_t value) {
  const std::string new_name = value != 0 ? make_name(port, mark, value) : "";
  if (value != 0 && std::ranges::count(port.alternative_names, new_name) == 0) {
    netlink.add_alternative_name(port.ifindex, new_name);
  }
  for (const std::string& name : port.alternative_names) {
    if (name.starts_with(get_prefix(mark)) && name != new_name) {
      netlink.remove_alternative_name(port.ifindex, name);
    }
  }
}

uint32_t get_carrier_id(std::span<const Link> links, const Link& port) {
  const auto hash_carrier = [](const Link& link) {
    return XXH32(&link.carrier_change_count, sizeof link.carrier_change_count, link.ifindex);
  };
  const std::vector<const Link*> taps = list_guest_taps(links, port);
  uint32_t id = taps.empty() ? hash_carrier(port) : 0;
  for (const Link* tap : taps) {
    id += hash_carrier(*tap);
  }
  return std::max(id, 1U);
}

uint64_t make_tag_mark(uint64_t tag_hash, uint32_t carrier_id) {
  return tag_hash != 0 ? XXH64(&tag_hash, sizeof tag_hash, carrier_id) | 1 : 0;
}

uint64_t hash_domain_tags(const schema::ReportedPort& port, bool is_accepted_by_network) {
  return port.has_domain() &&
                 (is_accepted_by_network || !port.tags().empty() || !port.tag_names().empty())
             ? hash_tags(port.tags(), port.tag_names())
             : 0;
}

uint64_t hash_domain_tags(const schema::Vm& vm, const schema::Network& network) {
  if (!vm.is_reported() || !network.accepts_libvirt_tags()) {
    return 0;
  }
  if (std::ranges::equal(vm.tags(), network.default_tags())) {
    return vm.has_domain_tags() ? hash_tags(vm.domain_tags().values(), vm.domain_tags().names())
                                : 0;
  }
  // The values of the names follow the numeric tags.
  const int numeric_count = std::max(vm.tags_size() - vm.reported_tag_names_size(), 0);
  return hash_tags({vm.tags().begin(), vm.tags().begin() + numeric_count}, vm.reported_tag_names());
}

uint64_t make_placeholder_address(const Link& port) {
  // Unicast and locally administered. A port's own address is random or begins with fe.
  constexpr uint64_t kPrefix = 0x0e4f00000000;
  return kPrefix | (XXH64(&port.mac, sizeof port.mac, port.ifindex) & 0xffffffff);
}

}  // namespace overlay::bridge
