// What libvirt knows of the running domains, from the status files that it keeps of them. Unlike
// its API, those can be read while libvirtd is down, or waits for a hook.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"

namespace overlay::adopt {

enum class MigrationRole : uint8_t { kNone, kSource, kDestination };

struct DomainTags {
  std::vector<uint32_t> values;
  std::vector<std::string> names;
};

struct DomainInterface {
  std::string domain_name;
  /// 0 if the hypervisor's files lack it for the moment.
  uint64_t mac = 0;
  MigrationRole migration_role = MigrationRole::kNone;
  /// From the domain's metadata. Absent if they are invalid.
  std::optional<DomainTags> tags;
  bool is_from_libvirt = true;
  /// Empty if it is unknown.
  std::string uuid = {};
  /// Differs between two runs of a libvirt domain on this host.
  std::string run_id = {};
  /// The hypervisor would name an incoming migration, so kNone means that the guest runs here.
  bool shows_arrivals = true;
  /// The device is not that of the guest, which is on another host or has stopped.
  bool is_leftover = false;
};

/// By the name of the interface's device on the host.
using DomainInterfaces = std::map<std::string, DomainInterface>;

/// The result is empty if `directory` does not exist.
DomainInterfaces read_domain_interfaces(const std::filesystem::path& directory);

/// Tells whether a status file has changed.
class DomainMonitor {
 public:
  explicit DomainMonitor(std::filesystem::path directory);
  /// Readable after a change.
  int get_descriptor() const { return descriptor_.get(); }
  /// True if there was a change since the last call. Also follows a directory that is new.
  bool consume_changes();

 private:
  std::filesystem::path directory_;
  common::FileDescriptor descriptor_;
  int watch_id_ = -1;
};

}  // namespace overlay::adopt
