#include "common/file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>

#include "common/system_error.h"

namespace overlay::common {

std::string read_file(const std::filesystem::path& path, size_t max_size) {
  const std::string operation = "read " + path.string();
  const FileDescriptor file =
      check_descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation);
  std::string content;
  std::array<char, 16384> buffer;
  while (const size_t size = check_system_call(
             retry_on_interrupt([&] { return ::read(file.get(), buffer.data(), buffer.size()); }),
             operation)) {
    if (content.size() + size > max_size) {
      throw_system_error(fmt::format("{} (limit {} bytes)", operation, max_size), EFBIG);
    }
    content.append(buffer.data(), size);
  }
  return content;
}

void write_all(int descriptor, std::string_view content, std::string_view name) {
  const std::string operation = fmt::format("write {}", name);
  while (!content.empty()) {
    content.remove_prefix(check_system_call(
        retry_on_interrupt([&] { return ::write(descriptor, content.data(), content.size()); }),
        operation));
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content, mode_t mode,
                           Durability durability) {
  write_file_atomically(
      path, [&](int descriptor) { write_all(descriptor, content, path.string() + ".tmp"); }, mode,
      durability);
}

void write_file_atomically(const std::filesystem::path& path,
                           const std::function<void(int descriptor)>& write_content, mode_t mode,
                           Durability durability) {
  const std::string temporary_path = path.string() + ".tmp";
  // A leftover file would keep its previous mode.
  ::unlink(temporary_path.c_str());
  const FileDescriptor file = check_descriptor(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode),
      "create " + temporary_path);
  try {
    write_content(file.get());
    if (durability == Durability::kFsync) {
      check_system_call(::fsync(file.get()), "fsync " + temporary_path);
    }
    check_system_call(::rename(temporary_path.c_str(), path.c_str()), "rename " + temporary_path);
  } catch (const std::system_error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  if (durability == Durability::kFsync) {
    sync_directory(std::filesystem::absolute(path).parent_path());
  }
}

void sync_directory(const std::filesystem::path& directory) {
  const std::string operation = "fsync " + directory.string();
  const FileDescriptor file =
      check_descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), operation);
  check_system_call(::fsync(file.get()), operation);
}

}  // namespace overlay::common
