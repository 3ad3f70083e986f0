// Conversions for the fields of engine_state.proto. Readers throw std::runtime_error on a value
// that no engine writes.
#pragma once

#include <stdexcept>
#include <string>

#include "protocol/engine_state.pb.h"
#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::protocol {

inline void check_state(bool is_valid, const char* field) {
  if (!is_valid) {
    throw std::runtime_error(std::string("engine state has an invalid ") + field);
  }
}

inline int64_t write_time(Time time) { return time.time_since_epoch().count(); }

inline Time read_time(int64_t value) {
  check_state(value >= write_time(kDistantPast) && value <= -write_time(kDistantPast), "time");
  return Time(Duration(value));
}

/// Reads one time for each format. The other build may know more or fewer formats than this one.
inline void read_format_times(const google::protobuf::RepeatedField<int64_t>& saved,
                              std::array<Time, wire::kFormatCount>& times) {
  for (int format = 0; format < std::ssize(times); ++format) {
    times[format] = format < saved.size() ? read_time(saved[format]) : kDistantPast;
  }
}

inline wire::Format read_format(uint32_t value) {
  check_state(value < wire::kFormatCount, "format");
  return static_cast<wire::Format>(value);
}

}  // namespace overlay::protocol
