#include "daemon/membership/state_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "common/system_error.h"
#include "wire/bytes.h"

namespace overlay::daemon {
namespace {

constexpr std::string_view kMagic = "OVLSTATE";
constexpr uint32_t kVersionWithoutSize = 1;
constexpr uint32_t kVersion = 2;
constexpr size_t kVersionOffset = 8;
constexpr size_t kChecksumOffset = 12;
constexpr size_t kSizeOffset = 20;
constexpr size_t kHeaderSize = 28;
/// A durable file of at least this size grows in steps of zeros of this size. The sync of an append
/// that changes the size also commits the file system's journal, which writes three more blocks.
constexpr size_t kGrowthSize = 64 << 10;

uint64_t compute_checksum(std::string_view payload) {
  return XXH3_64bits(payload.data(), payload.size());
}

std::string encode_header(std::string_view payload) {
  std::string header(kMagic);
  header.resize(kHeaderSize);
  auto* bytes = reinterpret_cast<uint8_t*>(header.data());
  wire::store_big_endian(bytes + kVersionOffset, kVersion);
  wire::store_big_endian(bytes + kChecksumOffset, compute_checksum(payload));
  wire::store_big_endian(bytes + kSizeOffset, uint64_t{payload.size()});
  return header;
}

template <typename Integer>
Integer read_header_field(std::string_view content, size_t offset) {
  if (content.size() < offset + sizeof(Integer) || !content.starts_with(kMagic)) {
    throw std::runtime_error("it has no valid header");
  }
  return wire::load_big_endian<Integer>(reinterpret_cast<const uint8_t*>(content.data()) + offset);
}

/// How much of `payload` the file holds already. 0 if it cannot be appended to.
size_t find_append_offset(const std::filesystem::path& path, std::string_view payload) {
  try {
    const std::string content = common::read_file(path);
    const std::string_view stored = decode_state_log(content);
    // Another link may be a backup. An equal payload may be one whose fsync has failed.
    const bool can_append = read_header_field<uint32_t>(content, kVersionOffset) == kVersion &&
                            std::filesystem::hard_link_count(path) == 1 &&
                            stored.size() < payload.size() && payload.starts_with(stored);
    return can_append ? stored.size() : 0;
  } catch (const std::runtime_error&) {
    return 0;
  }
}

}  // namespace

std::string_view decode_state_log(std::string_view content) {
  const auto version = read_header_field<uint32_t>(content, kVersionOffset);
  const auto checksum = read_header_field<uint64_t>(content, kChecksumOffset);
  std::string_view payload = content.substr(kSizeOffset);
  if (version == kVersion) {
    const auto size = read_header_field<uint64_t>(content, kSizeOffset);
    if (size > content.size() - kHeaderSize) {
      throw std::runtime_error("it is shorter than its header states");
    }
    payload = content.substr(kHeaderSize, size);
  } else if (version != kVersionWithoutSize) {
    throw std::runtime_error(fmt::format("its version is {}, expected {} or {}", version,
                                         kVersionWithoutSize, kVersion));
  }
  if (checksum != compute_checksum(payload)) {
    throw std::runtime_error("its checksum does not match");
  }
  return payload;
}

void write_state_log(const std::filesystem::path& path, std::string_view payload,
                     common::Durability durability) {
  const std::string header = encode_header(payload);
  const size_t offset = find_append_offset(path, payload);
  if (offset == 0) {
    return common::write_file_atomically(path, header + std::string(payload), 0600, durability);
  }
  const std::string operation = "append to " + path.string();
  const common::FileDescriptor file =
      common::check_descriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC), operation);
  const auto write_at = [&](size_t position, std::string_view bytes) {
    common::check_system_call(::lseek(file.get(), static_cast<off_t>(position), SEEK_SET),
                              operation);
    common::write_all(file.get(), bytes, path.string());
    if (durability == common::Durability::kFsync) {
      common::check_system_call(::fdatasync(file.get()), "fdatasync " + path.string());
    }
  };
  std::string tail(payload.substr(offset));
  if (const size_t size = kHeaderSize + payload.size(); durability == common::Durability::kFsync &&
                                                        size >= kGrowthSize &&
                                                        size > std::filesystem::file_size(path)) {
    tail.append(kGrowthSize, '\0');
  }
  write_at(kHeaderSize + offset, tail);
  write_at(0, header);
}

}  // namespace overlay::daemon
