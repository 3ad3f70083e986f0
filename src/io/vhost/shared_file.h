#pragma once

#include <cstdint>

#include "common/file_descriptor.h"
#include "io/mapping.h"
#include "wire/bytes.h"

namespace overlay::io::vhost {

/// A mapped range of a front end's memory file. The front end can truncate the file at any time.
/// The resulting SIGBUS replaces the mapping with private zero pages, so any code may access it.
class SharedFile {
 public:
  /// Throws unless `file` is on tmpfs or hugetlbfs, whose page faults cannot block indefinitely,
  /// and contains the range.
  SharedFile(common::FileDescriptor file, uint64_t offset, uint64_t size);
  SharedFile(const SharedFile&) = delete;
  SharedFile& operator=(const SharedFile&) = delete;
  /// Leaves the mapping and the file to reclaim_file().
  ~SharedFile();

  wire::MutableBytes get_bytes() const { return bytes_; }
  const common::FileDescriptor& get_file() const { return file_; }
  uint64_t get_offset() const { return offset_; }

 private:
  common::FileDescriptor file_;
  uint64_t offset_;
  size_t page_size_;
  Mapping mapping_;
  wire::MutableBytes bytes_;
  size_t guard_index_;
};

}  // namespace overlay::io::vhost
