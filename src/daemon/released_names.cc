#include "daemon/released_names.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "daemon/guest_processes.h"
#include "daemon/local_vms.h"
#include "daemon/record_entries.h"

namespace overlay::daemon {
namespace {

using protocol::RecordKind;

constexpr size_t kMaxReleaseCount = 1024;
constexpr uint64_t kReleaseFlags = GuestProcesses::kForeignFlag | uint64_t{1} << 63;

bool is_release(const protocol::RecordKey& key) {
  return (key.third & kReleaseFlags) == kReleaseFlags;
}

int64_t convert_to_nanoseconds(const auto& time) {
  return int64_t{time.tv_sec} * 1'000'000'000 + time.tv_nsec;
}

/// The clock from which the kernel takes file times.
int64_t get_file_clock_ns() {
  timespec time = {};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return convert_to_nanoseconds(time);
}

}  // namespace

void release_name(protocol::RuntimeRecord& record, const SocketName& name) {
  SocketGuest release;
  release.set_vm_name(name.first);
  release.set_network_name(name.second);
  record.put_entry(
      make_name_key(RecordKind::kSocketGuest, name.first,
                    kReleaseFlags | XXH3_64bits(name.second.data(), name.second.size())),
      release.SerializeAsString());
}

void release_local_names(protocol::RuntimeRecord& record, const TableSet& tables,
                         uint32_t host_address) {
  for (const auto& [identifier, vm] : tables.get_vms()) {
    if (vm.port_type() == schema::PORT_TYPE_VHOST_USER && has_port_on_host(vm, host_address)) {
      release_name(record, {vm.name(), get_network_name(tables, vm)});
    }
  }
}

void update_released_names(protocol::RuntimeRecord& record,
                           const std::set<SocketName>& current_names) {
  std::map<protocol::RecordKey, SocketGuest> releases;
  std::set<SocketName> names_with_guests;
  for (const auto& [key, value] : record.list_entries(RecordKind::kSocketGuest)) {
    SocketGuest guest;
    guest.ParseFromString(value);
    if (is_release(key)) {
      releases[key] = std::move(guest);
    } else if (!GuestProcesses::is_foreign(key.third) &&
               !GuestProcesses::has_local_process_ended(key.third)) {
      names_with_guests.emplace(guest.vm_name(), guest.network_name());
    }
  }
  std::multimap<int64_t, protocol::RecordKey> keys_by_time;
  for (auto& [key, release] : releases) {
    const SocketName name = {release.vm_name(), release.network_name()};
    const bool is_new = release.release_time_ns() == 0;
    if (current_names.contains(name) || (is_new && names_with_guests.contains(name))) {
      record.erase_entry(key);
      continue;
    }
    if (is_new) {
      release.set_release_time_ns(get_file_clock_ns());
      record.put_entry(key, release.SerializeAsString());
    }
    keys_by_time.emplace(release.release_time_ns(), key);
  }
  while (keys_by_time.size() > kMaxReleaseCount) {
    record.erase_entry(keys_by_time.extract(keys_by_time.begin()).mapped());
  }
}

std::vector<SocketGuest> find_releases(const protocol::RuntimeRecord& record,
                                       const SocketName& name) {
  const protocol::RecordKey name_key = make_name_key(RecordKind::kSocketGuest, name.first);
  std::vector<SocketGuest> releases;
  for (const auto& [key, value] : record.list_entries(RecordKind::kSocketGuest)) {
    if (SocketGuest release; is_release(key) && key.first == name_key.first &&
                             release.ParseFromString(value) && release.vm_name() == name.first &&
                             release.network_name() != name.second) {
      releases.push_back(std::move(release));
    }
  }
  return releases;
}

bool is_file_older_than_release(int file, const SocketGuest& release) {
  struct statx status = {};
  ::statx(file, "", AT_EMPTY_PATH, STATX_BTIME | STATX_MTIME, &status);
  // hugetlbfs has no birth time, but a write through a mapping leaves its modification time.
  return release.release_time_ns() == 0 ||
         convert_to_nanoseconds((status.stx_mask & STATX_BTIME) != 0
                                    ? status.stx_btime
                                    : status.stx_mtime) < release.release_time_ns();
}

}  // namespace overlay::daemon
