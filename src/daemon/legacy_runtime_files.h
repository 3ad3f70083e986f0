// The four files that release 0.2.0 keeps in place of the runtime record. Each of its processes
// writes `open-formats` before it serves, so that file shows that such a process was the last one.
#pragma once

#include <filesystem>

#include "protocol/runtime_record.h"

namespace overlay::daemon {

bool has_legacy_files(const std::filesystem::path& runtime_directory);
/// Returns false, and adds nothing, if the files are from a boot other than `boot_id`.
bool read_legacy_files(const std::filesystem::path& runtime_directory, std::string_view boot_id,
                       std::map<protocol::RecordKey, std::string>& entries);
void remove_legacy_files(const std::filesystem::path& runtime_directory);

}  // namespace overlay::daemon
