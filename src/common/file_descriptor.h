#pragma once

#include <unistd.h>

#include <utility>

namespace overlay::common {

/// Owns a file descriptor and closes it on destruction. -1 means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return descriptor_; }
  bool is_valid() const { return descriptor_ >= 0; }
  explicit operator bool() const { return is_valid(); }

  /// Gives up ownership without closing.
  int release() { return std::exchange(descriptor_, -1); }

  void reset(int descriptor = -1) {
    if (const int previous = std::exchange(descriptor_, descriptor); previous >= 0) {
      ::close(previous);
    }
  }

 private:
  int descriptor_ = -1;
};

}  // namespace overlay::common
