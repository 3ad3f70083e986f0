// Converts failed system calls into std::system_error.
#pragma once

#include <cerrno>
#include <string_view>

#include "common/file_descriptor.h"

namespace overlay::common {

/// Throws std::system_error with the text "OPERATION: strerror(error_number)".
[[noreturn]] void throw_system_error(std::string_view operation, int error_number = errno);

/// Returns `result`, or throws for errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) {
    throw_system_error(operation);
  }
  return result;
}

/// Takes ownership of the descriptor that a system call returned, or throws for errno.
inline FileDescriptor check_descriptor(int descriptor, std::string_view operation) {
  return FileDescriptor(check_system_call(descriptor, operation));
}

/// Returns a close-on-exec duplicate of `descriptor`.
FileDescriptor duplicate_descriptor(int descriptor);

/// Repeats `call` while it fails with EINTR.
template <typename Call>
auto retry_on_interrupt(Call call) {
  auto result = call();
  while (result < 0 && errno == EINTR) {
    result = call();
  }
  return result;
}

}  // namespace overlay::common
