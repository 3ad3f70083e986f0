#pragma once

#include "schema/store.pb.h"

namespace overlay::controller {

/// What a replica publishes of a host's telemetry. Its size is bounded whatever the host sends.
struct TelemetrySummary {
  /// A serialized schema::HostCounters and schema::HostPeers.
  std::string counters;
  std::string peers;
  /// A pair fell back or is unreachable.
  bool has_failures = false;
};

TelemetrySummary summarize_telemetry(const schema::Hello& hello, schema::HostTelemetry& telemetry);

}  // namespace overlay::controller
