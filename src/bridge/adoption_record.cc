#include "bridge/adoption_record.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netlink/route/route.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bridge/vxlan_network.h"
#include "common/address.h"
#include "common/file.h"

namespace overlay::bridge {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "adoption.json";

bool leads_to_peer(rtnl_route* route, const std::set<uint32_t>& peers) {
  const nl_addr* destination = rtnl_route_get_dst(route);
  const unsigned prefix_length = nl_addr_get_prefixlen(destination);
  const uint64_t first_address =
      prefix_length != 0
          ? ntohl(*static_cast<const uint32_t*>(nl_addr_get_binary_addr(destination)))
          : 0;
  const auto peer = peers.lower_bound(first_address);
  return rtnl_route_get_type(route) == RTN_UNICAST && peer != peers.end() &&
         (*peer - first_address) >> (32 - prefix_length) == 0;
}

}  // namespace

std::vector<int> AdoptionRecord::find_uplinks(std::span<const Link> links, uint32_t host_address,
                                              std::vector<std::string>& problems) const {
  if (uplink_names.empty()) {
    const Link* holder = find_address_holder(links, host_address);
    if (holder == nullptr || holder->name == "lo") {
      problems.push_back(
          common::format_ipv4(host_address) +
          " is on lo or on no device; name each device that receives VXLAN with --uplink");
      return {};
    }
    return {holder->ifindex};
  }
  std::vector<int> ifindexes;
  for (const std::string& name : uplink_names) {
    if (const Link* link = find_link(links, name)) {
      ifindexes.push_back(link->ifindex);
    } else {
      problems.push_back(fmt::format("--uplink {}: no such device", name));
    }
  }
  return ifindexes;
}

bool can_receive_packets(const Link& link, std::span<const Link> links) {
  return link.name != "lo" && link.kind != "dummy" && link.kind != "vrf" &&
         (link.kind != "bridge" ||
          std::ranges::count(links, link.ifindex, &Link::master_ifindex) != 0);
}

std::vector<int> list_routed_uplinks(std::span<const Link> links, const std::set<uint32_t>& peers) {
  nl_cache* routes = nullptr;
  io::check_netlink_result(
      rtnl_route_alloc_cache(io::open_netlink_socket(NETLINK_ROUTE).get(), AF_INET, 0, &routes),
      "list the routes");
  const std::unique_ptr<nl_cache, decltype(&nl_cache_free)> owner(routes, nl_cache_free);
  std::set<int> ifindexes;
  for (nl_object* object = nl_cache_get_first(routes); object != nullptr;
       object = nl_cache_get_next(object)) {
    auto* route = reinterpret_cast<rtnl_route*>(object);
    const int next_hop_count = leads_to_peer(route, peers) ? rtnl_route_get_nnexthops(route) : 0;
    for (int index = 0; index < next_hop_count; ++index) {
      const Link* link =
          find_link(links, rtnl_route_nh_get_ifindex(rtnl_route_nexthop_n(route, index)));
      if (link != nullptr && link->mac != 0 && can_receive_packets(*link, links)) {
        ifindexes.insert(link->ifindex);
      }
    }
  }
  return {ifindexes.begin(), ifindexes.end()};
}

void link_adoption_record(const fs::path& runtime_directory, const fs::path& state_directory) {
  const fs::path link = runtime_directory / kFileName;
  const fs::path target = fs::absolute(state_directory) / kFileName;
  if (!fs::is_symlink(link) || fs::read_symlink(link) != target) {
    fs::remove(link);
    fs::create_symlink(target, link);
  }
}

std::optional<fs::path> find_linked_state_directory(const fs::path& runtime_directory) {
  const fs::path link = runtime_directory / kFileName;
  return fs::is_symlink(link) ? std::optional(fs::read_symlink(link).parent_path()) : std::nullopt;
}

bool has_adoption_record(const fs::path& directory) {
  std::error_code error;
  return fs::exists(directory / kFileName, error);
}

std::optional<AdoptionRecord> load_adoption_record(const fs::path& directory) {
  const fs::path path = directory / kFileName;
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  try {
    const auto document = nlohmann::json::parse(common::read_file(path));
    return AdoptionRecord{document.at("uplinks"),
                          document.at("uses_clsact") ? HookType::kClsact : HookType::kTcx,
                          document.value("bridges", std::map<uint32_t, std::string>()),
                          document.value("foreign_bridges", std::set<std::string>())};
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void save_adoption_record(const fs::path& state_directory, const AdoptionRecord& record) {
  const nlohmann::json document{{"uplinks", record.uplink_names},
                                {"uses_clsact", record.hook_type == HookType::kClsact},
                                {"bridges", record.bridge_names}};
  common::write_file_atomically(state_directory / kFileName, document.dump());
}

void remove_adoption_record(const fs::path& state_directory) {
  if (fs::remove(state_directory / kFileName)) {
    common::sync_directory(state_directory);
  }
}

}  // namespace overlay::bridge
