// The network namespace's devices and forwarding entries. Every function throws std::runtime_error.
// IPv4 addresses are in host byte order.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

struct nl_sock;

namespace overlay::adopt {

struct VxlanSettings {
  uint32_t vni = 0;
  uint32_t udp_port = 0;
  /// 0 if the route selects the source address.
  uint32_t local_address = 0;
  /// The device takes the VNI from packet metadata, or uses GBP or GPE.
  bool has_extensions = false;
};

struct Link {
  int ifindex = 0;
  std::string name;
  /// As in `ip link add type KIND`. Empty for a physical device.
  std::string kind;
  int master_ifindex = 0;
  uint32_t mtu = 0;
  uint32_t queue_length = 0;
  bool is_up = false;
  bool has_carrier = false;
  /// IPv4 addresses of global scope.
  std::vector<uint32_t> addresses;
  std::optional<VxlanSettings> vxlan;
};

struct FdbEntry {
  enum class Kind : uint8_t { kLearned, kStatic, kBridgeAddress };

  int ifindex = 0;
  /// 0 on a VXLAN device means broadcast, multicast and unknown destinations.
  uint64_t mac = 0;
  /// Set in the table of a VXLAN device, and absent in the table of a bridge.
  std::optional<uint32_t> remote_address;
  Kind kind = Kind::kStatic;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const FdbEntry&) const = default;
};

class Netlink {
 public:
  Netlink();

  std::vector<Link> list_links();
  void set_link_up(int ifindex, bool is_up);
  void set_queue_length(int ifindex, uint32_t packet_count);
  /// True if the bridge of this port forwards to and from it.
  bool is_port_forwarding(int ifindex);

  std::vector<FdbEntry> list_fdb_entries();
  /// Replaces the entry for a unicast MAC address, or appends a destination for MAC address 0.
  void add_fdb_entry(const FdbEntry& entry);
  void remove_fdb_entry(const FdbEntry& entry);

 private:
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
};

}  // namespace overlay::adopt
