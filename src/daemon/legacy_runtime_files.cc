#include "daemon/legacy_runtime_files.h"

#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/record_entries.h"

namespace overlay::daemon {

using protocol::RecordKind;

bool has_legacy_files(const std::filesystem::path& runtime_directory) {
  return std::filesystem::exists(runtime_directory / "open-formats");
}

bool read_legacy_files(const std::filesystem::path& runtime_directory, std::string_view boot_id,
                       std::map<protocol::RecordKey, std::string>& entries) {
  const auto open_file = [&](const char* name) {
    std::ifstream file(runtime_directory / name);
    if (int version = 0; file >> version && version != 1) {
      file.setstate(std::ios::failbit);
    }
    return file;
  };
  std::string saved_boot_id;
  if (unsigned formats = 0; open_file("open-formats") >> saved_boot_id >> formats &&
                            saved_boot_id.size() == boot_id.size()) {
    if (saved_boot_id != boot_id) {
      return false;
    }
    entries[{RecordKind::kOpenFormats}] = protocol::encode_number(formats);
  }
  if (int64_t time_ns = 0; open_file("fenced-until") >> time_ns) {
    entries[{RecordKind::kFencedUntil}] = protocol::encode_number(time_ns);
  }
  const auto workers =
      nlohmann::json::parse(std::ifstream(runtime_directory / "port-workers.json"), nullptr, false);
  if (workers.contains("workers_v1")) {
    for (const auto& [name, index] : workers["workers_v1"].items()) {
      if (index.is_number_unsigned()) {
        entries[make_port_worker_key(name)] = protocol::encode_number(index.get<int64_t>());
      }
    }
  }
  return true;
}

void remove_legacy_files(const std::filesystem::path& runtime_directory) {
  for (const char* name : {"open-formats", "fenced-until", "direct-senders", "port-workers.json"}) {
    std::filesystem::remove(runtime_directory / name);
  }
}

}  // namespace overlay::daemon
