// The user who owns a host's directories. Files that root creates there would lock the service out.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace overlay::daemon {

/// Says why this process must not serve from `directory`, if it runs as root and another user owns
/// it.
std::optional<std::string> find_user_conflict(const std::filesystem::path& directory);

/// In the same case, the calling thread accesses and creates files as that user from now on.
void use_owner_for_files(const std::filesystem::path& directory);

}  // namespace overlay::daemon
