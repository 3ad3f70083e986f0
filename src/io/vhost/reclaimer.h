// Releases a front end's memory on a thread that does not forward. Unmapping takes time for every
// page that was touched, and closing the last descriptor of a file frees all its pages.
#pragma once

#include "common/file_descriptor.h"
#include "io/mapping.h"

namespace overlay::io::vhost {

/// Unmaps `mapping`, which may be null and has pages of `page_size` bytes, and then closes `file`.
/// It does so itself only if so much is pending that descriptors or addresses could run out.
void reclaim_file(common::FileDescriptor file, Mapping mapping = {}, size_t page_size = 0);

}  // namespace overlay::io::vhost
