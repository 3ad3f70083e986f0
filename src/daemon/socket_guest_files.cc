#include "daemon/socket_guest_files.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <utility>

#include "daemon/record_entries.h"
#include "daemon/record_file.h"
#include "daemon/state.pb.h"

namespace overlay::daemon {
namespace {

using protocol::RecordKind;

/// A name must fit in 255 bytes.
std::string get_boot_prefix() { return get_boot_id().substr(0, 8); }

}  // namespace

void SocketGuestFiles::restore_entries(protocol::RuntimeRecord& record) {
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    const std::string& name = *file_names_.insert(file.path().filename()).first;
    const std::vector<std::string> fields = absl::StrSplit(name, '.');
    uint64_t pid = 0;
    std::string value;
    SocketGuest guest;
    if (fields.size() != 3 || fields[0] != get_boot_prefix() ||
        !absl::SimpleAtoi(fields[1], &pid) || !absl::WebSafeBase64Unescape(fields[2], &value) ||
        !guest.ParseFromString(value)) {
      continue;
    }
    const auto key = make_name_key(RecordKind::kSocketGuest, guest.vm_name(), pid);
    if (!record.find_entry(key)) {
      record.put_entry(key, value);
    }
  }
}

void SocketGuestFiles::synchronize_files(protocol::RuntimeRecord& record) {
  if (!std::exchange(is_restored_, true)) {
    restore_entries(record);
  }
  std::set<std::string> names;
  for (const auto& [key, value] : record.list_entries(RecordKind::kSocketGuest)) {
    std::string name =
        fmt::format("{}.{}.{}", get_boot_prefix(), key.third, absl::WebSafeBase64Escape(value));
    if (file_names_.erase(name) == 0) {
      ::mkdir(directory_.c_str(), S_IRWXU);
      if (::mknod((directory_ / name).c_str(), S_IFREG | S_IRUSR, 0) != 0 && errno != EEXIST) {
        continue;
      }
    }
    names.insert(std::move(name));
  }
  for (const std::string& obsolete_name : std::exchange(file_names_, std::move(names))) {
    ::unlink((directory_ / obsolete_name).c_str());
  }
}

}  // namespace overlay::daemon
