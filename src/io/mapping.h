#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

namespace overlay::io {

struct Unmapper {
  size_t size = 0;
  void operator()(uint8_t* address) const;
};

/// A readable and writable memory mapping.
using Mapping = std::unique_ptr<uint8_t, Unmapper>;

/// Each throws std::system_error.
Mapping map_shared_file(int descriptor, size_t size, uint64_t offset = 0);
/// Creates the file if it is missing. Its pages are allocated, so that no write raises SIGBUS.
Mapping map_allocated_file(const std::string& path, size_t size);
/// Pages take no memory until they are written.
Mapping map_private_memory(size_t size);

}  // namespace overlay::io
