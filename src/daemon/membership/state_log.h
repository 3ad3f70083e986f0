// The format of the state file and its copy: an 8-byte magic, a 32-bit version, the XXH3-64 of the
// payload and its 64-bit size, all big-endian, then the payload. Bytes after the payload are zeros
// or an unfinished append. Version 1, of release 0.4.0 and earlier, has no size.
//
// An append first makes its bytes durable, and then overwrites the header, which lies within one
// sector. A crash therefore leaves the old payload or the new one, and any damage is detected.
#pragma once

#include <string>

#include "common/file.h"

namespace overlay::daemon {

/// Returns the payload of a file's `content`. Throws std::runtime_error.
std::string_view decode_state_log(std::string_view content);

/// If the file holds the start of `payload`, appends the rest. Otherwise replaces the file. Throws
/// std::system_error.
void write_state_log(const std::filesystem::path& path, std::string_view payload,
                     common::Durability durability);

}  // namespace overlay::daemon
