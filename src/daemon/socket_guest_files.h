// A second copy of the runtime record's kSocketGuest entries. The record is lost if its file is
// damaged or cannot grow, but the guests run on. Each entry is the name of an empty file, which a
// full tmpfs can still create.
#pragma once

#include <filesystem>
#include <set>

#include "protocol/runtime_record.h"

namespace overlay::daemon {

class SocketGuestFiles {
 public:
  explicit SocketGuestFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// The first call adds the entries that `record` lacks. Each call makes the files match it.
  void synchronize_files(protocol::RuntimeRecord& record);

 private:
  void restore_entries(protocol::RuntimeRecord& record);

  std::filesystem::path directory_;
  bool is_restored_ = false;
  std::set<std::string> file_names_;
};

}  // namespace overlay::daemon
