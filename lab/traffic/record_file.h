// Conventions that the generators' and the fabric's records share with the checkers.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "common/file.h"
#include "common/toml_reader.h"
#include "lab/traffic/reference_time.h"

namespace overlay::traffic {

inline constexpr uint32_t kRecordVersion = 3;
inline constexpr Nanoseconds kLagInterval = 10 * kMillisecond;
/// The promised limit on the delay of a too-big signal.
inline constexpr Nanoseconds kMaxSignalDelay = 2 * kSecond;

/// A frame that takes longer has its times recorded. No faster one can be late.
inline constexpr Nanoseconds kMinRecordedDelay = 25 * kMillisecond;

namespace latency_code {
/// Leaves room for an error in the clock offset between two machines.
inline constexpr int64_t kBiasUs = 4096;
inline constexpr int64_t kExactLimit = 32768;
inline constexpr int64_t kCoarseUnitUs = 512;
}  // namespace latency_code

/// Exact to the microsecond up to 28 ms, and to 512 us up to 16 s. 0 stands for no sample.
inline uint16_t encode_latency(Nanoseconds latency) {
  using namespace latency_code;
  const int64_t biased = latency / kMicrosecond + kBiasUs;
  return std::clamp<int64_t>(
      biased < kExactLimit ? biased : kExactLimit + (biased - kExactLimit) / kCoarseUnitUs, 1,
      0xFFFF);
}

inline Nanoseconds decode_latency(uint16_t code) {
  using namespace latency_code;
  const int64_t biased =
      code < kExactLimit ? code : kExactLimit + (code - kExactLimit) * kCoarseUnitUs;
  return (biased - kBiasUs) * kMicrosecond;
}

template <typename Record>
void write_record_file(const std::filesystem::path& path, Record record) {
  record.set_version(kRecordVersion);
  common::write_file_atomically(path, record.SerializeAsString(), 0644,
                                common::Durability::kPageCache);
}

template <typename Record>
Record read_record_file(const std::filesystem::path& path) {
  constexpr size_t kMaxRecordSize = size_t{2} << 30;
  Record record;
  if (!record.ParseFromString(common::read_file(path, kMaxRecordSize)) ||
      record.version() != kRecordVersion) {
    throw common::InputError(fmt::format("{} is not a {} of version {}", path.string(),
                                         record.GetTypeName(), kRecordVersion));
  }
  return record;
}

}  // namespace overlay::traffic
