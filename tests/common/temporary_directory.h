#pragma once

#include <cstdlib>
#include <filesystem>

#include "common/system_error.h"

namespace overlay::common {

/// A new directory that is removed with its content.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "overlay-test-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) {
      throw_system_error("mkdtemp");
    }
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace overlay::common
