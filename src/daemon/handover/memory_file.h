// Large byte strings that pass to another process as a descriptor.
#pragma once

#include <sys/mman.h>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "common/system_error.h"

namespace overlay::daemon {

inline common::FileDescriptor write_memory_file(std::string_view content) {
  common::FileDescriptor file =
      common::check_descriptor(::memfd_create("handover", MFD_CLOEXEC), "memfd_create");
  common::write_all(file.get(), content, "a memory file");
  return file;
}

inline std::string read_memory_file(const common::FileDescriptor& file) {
  std::string content(common::check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek"), '\0');
  for (size_t offset = 0; offset < content.size();) {
    const ssize_t size =
        ::pread(file.get(), &content[offset], content.size() - offset, static_cast<off_t>(offset));
    if (size <= 0) {
      common::throw_system_error("read a memory file", size == 0 ? EIO : errno);
    }
    offset += size;
  }
  return content;
}

}  // namespace overlay::daemon
