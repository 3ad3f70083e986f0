#include "adopt/daemon_client.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "adopt/refusal_error.h"
#include "common/address.h"

namespace overlay::adopt {
namespace {

constexpr auto kStatusTimeout = std::chrono::seconds(10);

std::optional<daemon::AdminChannel> find_daemon(const std::filesystem::path& runtime_directory) {
  try {
    return daemon::AdminChannel::connect_to_daemon(runtime_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
}

}  // namespace

LiveDaemon connect_to_live_daemon(const std::filesystem::path& runtime_directory,
                                  uint32_t host_address) {
  auto channel = find_daemon(runtime_directory);
  if (!channel) {
    throw RefusalError("no overlayd serves " + runtime_directory.string() + "; start it first");
  }
  daemon::admin::Request request;
  request.mutable_get_status();
  const auto status =
      nlohmann::json::parse(channel->call_daemon(request, kStatusTimeout).status_json());
  if (const std::string address = status.at("address");
      address != common::format_ipv4(host_address)) {
    throw RefusalError(fmt::format("overlayd has the address {}, expected {}", address,
                                   common::format_ipv4(host_address)));
  }
  if (!status.at("is_live") || !status.at("is_connected")) {
    throw RefusalError("overlayd is not live or not connected to a controller");
  }
  return {std::move(*channel), status.at("vxlan_receive_port")};
}

bool is_daemon_running(const std::filesystem::path& runtime_directory) {
  return find_daemon(runtime_directory).has_value();
}

bool flush_daemon(const std::filesystem::path& runtime_directory,
                  std::chrono::milliseconds timeout) {
  auto channel = find_daemon(runtime_directory);
  if (!channel) {
    return true;
  }
  daemon::admin::Request request;
  request.mutable_flush();
  std::string error;
  try {
    error = channel->call_daemon(request, timeout).error();
  } catch (const std::runtime_error& exception) {
    error = exception.what();
  }
  if (!error.empty()) {
    spdlog::error(
        "overlayd still holds frames or lacks their acknowledgement, for example for a dead peer "
        "(--force proceeds): {}",
        error);
  }
  return error.empty();
}

}  // namespace overlay::adopt
