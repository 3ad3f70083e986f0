#include "daemon/service_user.h"

#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

namespace overlay::daemon {
namespace {

std::optional<struct stat> find_other_owner(const std::filesystem::path& directory) {
  struct stat status = {};
  const bool has_other_owner =
      ::geteuid() == 0 && ::stat(directory.c_str(), &status) == 0 && status.st_uid != 0;
  return has_other_owner ? std::optional(status) : std::nullopt;
}

}  // namespace

std::optional<std::string> find_user_conflict(const std::filesystem::path& directory) {
  const auto owner = find_other_owner(directory);
  if (!owner) {
    return std::nullopt;
  }
  return fmt::format(
      "{} belongs to user ID {}, who could not read the files of a process that runs as root; run "
      "overlayd as that user, with `systemctl start overlayd` or `systemctl reload overlayd`",
      directory.string(), owner->st_uid);
}

void use_owner_for_files(const std::filesystem::path& directory) {
  if (const auto owner = find_other_owner(directory)) {
    ::setfsgid(owner->st_gid);
    ::setfsuid(owner->st_uid);
  }
}

}  // namespace overlay::daemon
