// Whole-file I/O. Every function throws std::system_error with the path in its text.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace overlay::common {

inline constexpr size_t kDefaultMaxFileSize = size_t{256} << 20;

/// Fails with EFBIG if the file holds more than `max_size` bytes.
std::string read_file(const std::filesystem::path& path, size_t max_size = kDefaultMaxFileSize);

/// Writes all of `content` to a blocking descriptor. `name` appears in the error.
void write_all(int descriptor, std::string_view content, std::string_view name);

enum class Durability : bool { kPageCache, kFsync };

/// Replaces `path` through PATH.tmp and a rename, so a reader sees the old or the new content. With
/// kFsync the new content survives a power loss once the call returns. A path has one writer.
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           mode_t mode = 0644, Durability durability = Durability::kFsync);
/// The same, but `write_content` writes to the descriptor of the new file.
void write_file_atomically(const std::filesystem::path& path,
                           const std::function<void(int descriptor)>& write_content, mode_t mode,
                           Durability durability);

/// Makes the entries of `directory` durable.
void sync_directory(const std::filesystem::path& directory);

}  // namespace overlay::common
