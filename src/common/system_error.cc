#include "common/system_error.h"

#include <fcntl.h>

#include <string>
#include <system_error>

namespace overlay::common {

void throw_system_error(std::string_view operation, int error_number) {
  throw std::system_error(error_number, std::generic_category(), std::string(operation));
}

FileDescriptor duplicate_descriptor(int descriptor) {
  return check_descriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "duplicate file descriptor");
}

}  // namespace overlay::common
