#include "io/mapping.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "common/system_error.h"

namespace overlay::io {
namespace {

Mapping map_memory(size_t size, int flags, int descriptor, uint64_t offset) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  if (address == MAP_FAILED) {
    const int error_number = errno;
    common::throw_system_error(fmt::format("map {} bytes", size), error_number);
  }
  return {static_cast<uint8_t*>(address), Unmapper{size}};
}

}  // namespace

void Unmapper::operator()(uint8_t* address) const { ::munmap(address, size); }

Mapping map_shared_file(int descriptor, size_t size, uint64_t offset) {
  return map_memory(size, MAP_SHARED, descriptor, offset);
}

Mapping map_allocated_file(const std::string& path, size_t size) {
  const common::FileDescriptor file = common::check_descriptor(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path);
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size))) {
    common::throw_system_error("allocate " + path, error);
  }
  return map_shared_file(file.get(), size);
}

Mapping map_private_memory(size_t size) {
  Mapping mapping = map_memory(size, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ::madvise(mapping.get(), size, MADV_NOHUGEPAGE);
  return mapping;
}

}  // namespace overlay::io
