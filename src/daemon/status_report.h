// The daemon's state as the status command and the metrics endpoint present it.
#pragma once

#include <string>

#include "bridge/fast_path/fast_path.h"
#include "daemon/host_resources.h"

namespace overlay::daemon {

struct StatusSources {
  const Config& config;
  const HostResources& host;
  schema::HostStatus status;
  /// Empty while the host has no controller.
  std::string controller_endpoint;
  /// Only while the host is live.
  std::function<CounterMap()> collect_counters;
  /// Only on an adopted host.
  std::optional<bridge::FastPathStatus> fast_path;
};

/// Device names and paths can have any bytes, but protobuf parses only UTF-8 in a string.
std::string replace_invalid_utf8(const std::string& text);

/// The fields are listed in docs/overlayd.md.
std::string format_status_json(const StatusSources& sources);
std::string format_saved_state_json(const std::optional<SavedState>& saved);
/// Takes the result of either function above.
std::string format_status_text(const std::string& status_json);
/// The Prometheus text format.
std::string format_metrics(const StatusSources& sources);

}  // namespace overlay::daemon
