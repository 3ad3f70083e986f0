#include "controller/memory_budget.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "inventory/inventory_size.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

// Measured peaks with a margin: see journal/apply-memory.md.
constexpr uint64_t kRequestBytesPerEntry = 500;
constexpr uint64_t kChangeBytesPerEntry = 900;
/// Copies of an encoding, and strings beyond those of a usual entry.
constexpr uint64_t kBytesPerEncodedByte = 4;
/// A VM's entry in one host's update, in the queue and in the transport's buffer.
constexpr uint64_t kBytesPerTableEntry = 200;
/// Smaller changes are always accepted, so that an operator can still shrink the inventory.
constexpr uint64_t kMinCheckedSize = uint64_t{4} << 20;

/// The number after the word `key`, or the first word if `key` is empty.
std::optional<uint64_t> read_number(const std::filesystem::path& path,
                                    const std::string& key = {}) {
  std::ifstream file(path);
  for (std::string word; !key.empty() && file >> word && word != key;) {
  }
  uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

struct CgroupFiles {
  const char* root;
  const char* limit;
  const char* usage;
  /// In memory.stat: the page cache, which the kernel reclaims before it ends a process.
  const char* cache_key;
};
constexpr CgroupFiles kVersion2Files = {"/sys/fs/cgroup", "memory.max", "memory.current",
                                        "inactive_file"};
constexpr CgroupFiles kVersion1Files = {"/sys/fs/cgroup/memory", "memory.limit_in_bytes",
                                        "memory.usage_in_bytes", "total_inactive_file"};

uint64_t subtract_usage(uint64_t limit, uint64_t usage) { return limit - std::min(limit, usage); }

uint64_t read_cgroup_headroom(const CgroupFiles& files, std::filesystem::path group) {
  uint64_t headroom = std::numeric_limits<uint64_t>::max();
  while (true) {
    const std::filesystem::path directory = files.root / group;
    if (const std::optional<uint64_t> limit = read_number(directory / files.limit)) {
      const uint64_t usage =
          subtract_usage(read_number(directory / files.usage).value_or(0),
                         read_number(directory / "memory.stat", files.cache_key).value_or(0));
      headroom = std::min(headroom, subtract_usage(*limit, usage));
    }
    if (group.empty()) {
      return headroom;
    }
    group = group.parent_path();
  }
}

void require_memory(uint64_t required_size, uint64_t available_size, std::string_view holder) {
  if (required_size >= kMinCheckedSize && required_size > available_size) {
    throw inventory::RequestError(
        inventory::RequestError::kRefused,
        fmt::format("the change needs about {} MiB of memory, and {} has {} MiB available; give "
                    "the controllers more memory, or make the change in smaller steps",
                    required_size >> 20, holder, available_size >> 20));
  }
}

/// The VM entries in the updates that the connected hosts would get, by replica ID.
std::map<std::string, uint64_t> count_table_entries(const inventory::Inventory& inventory,
                                                    const schema::InventoryChange& change,
                                                    const Presence& presence) {
  struct WrittenNetwork {
    uint64_t vm_count = 0;
    inventory::AddressSet locations;
  };
  absl::flat_hash_map<uint32_t, WrittenNetwork> networks;
  for (const schema::Vm& vm : change.vms()) {
    WrittenNetwork& network = networks[vm.vni()];
    ++network.vm_count;
    network.locations.insert(inventory::get_final_location(vm));
  }
  std::map<std::string, uint64_t> counts;
  const auto add_entries = [&](uint32_t address, uint64_t count) {
    if (const inventory::HostEntry* host = inventory.find_host(address)) {
      if (const auto progress = presence.find(host->host.name()); progress != presence.end()) {
        counts[std::string(progress->second.replica_id)] += count;
      }
    }
  };
  for (auto& [vni, written] : networks) {
    const inventory::NetworkEntry* network = inventory.find_network(vni);
    if (network != nullptr) {
      for (const auto& [address, port_count] : network->port_counts) {
        add_entries(address, written.vm_count);
        written.locations.erase(address);
      }
    }
    for (const uint32_t address : written.locations) {
      add_entries(address,
                  written.vm_count + (network != nullptr ? network->vms_by_mac.size() : 0));
    }
  }
  return counts;
}

}  // namespace

uint64_t read_available_memory() {
  uint64_t available = read_number("/proc/meminfo", "MemAvailable:").value_or(0) << 10;
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && (fields[1].empty() || fields[1] == "memory")) {
      available = std::min(available,
                           read_cgroup_headroom(fields[1].empty() ? kVersion2Files : kVersion1Files,
                                                std::filesystem::path(fields[2]).relative_path()));
    }
  }
  for (const auto& [resource, key] : {std::pair(RLIMIT_AS, "VmSize:"), {RLIMIT_DATA, "VmData:"}}) {
    if (rlimit limit = {}; ::getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) {
      const uint64_t usage = read_number("/proc/self/status", key).value_or(0) << 10;
      available = std::min(available, subtract_usage(limit.rlim_cur, usage));
    }
  }
  return available;
}

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

void check_request_memory(const api::CapacityRequest& size) {
  constexpr uint64_t kMaxCount = uint64_t{1} << 40;
  require_memory(std::min(size.entry_count(), kMaxCount) * kRequestBytesPerEntry +
                     std::min(size.encoded_size(), kMaxCount) * kBytesPerEncodedByte,
                 read_available_memory(), "the controller");
}

void check_change_memory(const FleetState& state, const schema::InventoryChange& change,
                         const HostDirectory& directory) {
  const api::CapacityRequest size = inventory::measure_inventory(change);
  // A single entry cannot reach kMinCheckedSize, even in the tables of every host.
  if (size.entry_count() <= 1) {
    return;
  }
  const uint64_t state_size =
      size.entry_count() * kChangeBytesPerEntry + size.encoded_size() * kBytesPerEncodedByte;
  auto table_entry_counts = count_table_entries(state.inventory, change, *directory.get_presence());
  const auto heartbeats = directory.get_heartbeats();
  std::map<std::string, uint64_t> required_sizes_by_machine;
  for (const auto& [replica_id, heartbeat] : heartbeats) {
    required_sizes_by_machine[heartbeat.boot_id()] +=
        state_size + table_entry_counts[replica_id] * kBytesPerTableEntry;
  }
  // The heartbeats are up to a second old, and precede the request.
  if (const auto own = required_sizes_by_machine.find(read_boot_id());
      own != required_sizes_by_machine.end()) {
    require_memory(own->second, read_available_memory(), "the controller");
  }
  for (const auto& [replica_id, heartbeat] : heartbeats) {
    require_memory(required_sizes_by_machine[heartbeat.boot_id()], heartbeat.available_memory(),
                   "one of the controllers");
  }
}

}  // namespace overlay::controller
