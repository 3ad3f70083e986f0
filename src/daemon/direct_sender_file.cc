#include "daemon/direct_sender_file.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/file.h"

namespace overlay::daemon {
namespace {

using datapath::DirectSenderRecord;

constexpr int kRecordVersion = 1;

void save_senders(const std::filesystem::path& path, const DirectSenderRecord::Senders& senders) {
  std::string text = fmt::format("{}\n", kRecordVersion);
  for (const auto& [vm, addresses] : senders) {
    for (const wire::Ipv4Address address : addresses) {
      text += fmt::format("{} {} {}\n", vm.vni, vm.mac, address);
    }
  }
  try {
    common::write_file_atomically(path, text, 0644, common::Durability::kPageCache);
  } catch (const std::system_error& error) {
    spdlog::warn("a crash during this move could reorder frames: {}", error.what());
  }
}

}  // namespace

std::shared_ptr<DirectSenderRecord> open_direct_sender_record(
    const std::filesystem::path& runtime_directory) {
  const std::filesystem::path path = runtime_directory / "direct-senders";
  DirectSenderRecord::Senders senders;
  std::ifstream file(path);
  if (int version = 0; file >> version && version == kRecordVersion) {
    datapath::VmKey vm{};
    for (wire::Ipv4Address address = 0; file >> vm.vni >> vm.mac >> address;) {
      senders[vm].insert(address);
    }
  }
  return std::make_shared<DirectSenderRecord>(std::move(senders),
                                              std::bind_front(save_senders, path));
}

}  // namespace overlay::daemon
