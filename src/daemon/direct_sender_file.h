#pragma once

#include <filesystem>
#include <memory>

#include "datapath/direct_sender_record.h"

namespace overlay::daemon {

/// Returns the record that RUNTIME_DIRECTORY/direct-senders keeps.
std::shared_ptr<datapath::DirectSenderRecord> open_direct_sender_record(
    const std::filesystem::path& runtime_directory);

}  // namespace overlay::daemon
