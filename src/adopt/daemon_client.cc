#include "adopt/daemon_client.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "adopt/refusal_error.h"
#include "common/address.h"

namespace overlay::adopt {
namespace {

constexpr auto kStatusTimeout = std::chrono::seconds(10);
constexpr auto kRestartTimeout = std::chrono::seconds(10);
constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr auto kEchoTimeout = std::chrono::seconds(120);
/// Linux can take 0.12 s to attach the devices of one network, and a host can have 4,000.
constexpr auto kBindTimeout = std::chrono::minutes(15);

nlohmann::json request_status(daemon::AdminChannel& channel) {
  daemon::admin::Request request;
  request.mutable_get_status();
  return nlohmann::json::parse(channel.call_daemon(request, kStatusTimeout).status_json());
}

}  // namespace

std::optional<daemon::AdminChannel> find_daemon(const std::filesystem::path& runtime_directory) {
  try {
    return daemon::AdminChannel::connect_to_daemon(runtime_directory);
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
}

nlohmann::json read_daemon_status(const std::filesystem::path& runtime_directory) {
  auto channel = daemon::AdminChannel::connect_to_daemon(runtime_directory);
  return request_status(channel);
}

LiveDaemon connect_to_live_daemon(const std::filesystem::path& runtime_directory,
                                  uint32_t host_address) {
  auto channel = find_daemon(runtime_directory);
  if (!channel) {
    throw RefusalError("no overlayd serves " + runtime_directory.string() + "; start it first");
  }
  const nlohmann::json status = request_status(*channel);
  if (const std::string address = status.at("address");
      address != common::format_ipv4(host_address)) {
    throw RefusalError(fmt::format("overlayd has the address {}, expected {}", address,
                                   common::format_ipv4(host_address)));
  }
  if (!status.contains("underlay_mtu")) {
    throw RefusalError("overlayd is not of this release; reload it first");
  }
  if (!status.at("is_live") || !status.at("is_connected")) {
    throw RefusalError("overlayd is not live or not connected to a controller");
  }
  return {std::move(*channel), status.at("vxlan_receive_port"), status.at("underlay_mtu"),
          !status.at("dscp_classes").empty()};
}

void wait_for_vxlan_port(const std::filesystem::path& runtime_directory, uint16_t port) {
  const auto deadline = std::chrono::steady_clock::now() + kRestartTimeout;
  std::string cause;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    try {
      const nlohmann::json status = read_daemon_status(runtime_directory);
      if (status.value("vxlan_port", 0) == port && status.at("is_live") &&
          status.at("is_connected")) {
        return;
      }
      cause = "it is of an earlier release, or has no controller";
    } catch (const std::runtime_error& error) {
      cause = error.what();
    }
  }
  throw RefusalError(
      fmt::format("overlayd does not use the fleet's VXLAN port {}: {}", port, cause));
}

std::vector<std::string> LiveDaemon::bind_ports() {
  daemon::admin::Request request;
  request.mutable_bind_ports();
  const daemon::admin::Response response = channel.call_daemon(request, kBindTimeout);
  if (!response.error().empty()) {
    throw std::runtime_error("overlayd cannot attach the ports: " + response.error());
  }
  return {response.problems().begin(), response.problems().end()};
}

std::set<uint32_t> LiveDaemon::find_silent_peers(const std::set<uint32_t>& peers,
                                                 bool accepts_any_format) {
  daemon::admin::Request request;
  request.mutable_echo()->mutable_peer_addresses()->Assign(peers.begin(), peers.end());
  const daemon::admin::Response response = channel.call_daemon(request, kEchoTimeout);
  if (!response.error().empty()) {
    throw RefusalError("overlayd cannot test its peers; reload it first: " + response.error());
  }
  std::set<uint32_t> silent_peers;
  for (const auto& [peer, formats] : response.answering_formats()) {
    if (formats == 0 || !accepts_any_format) {
      silent_peers.insert(peer);
    }
  }
  return silent_peers;
}

bool is_daemon_running(const std::filesystem::path& runtime_directory) {
  return find_daemon(runtime_directory).has_value();
}

bool flush_daemon(const std::filesystem::path& runtime_directory,
                  const std::set<uint32_t>& skipped_peers, std::chrono::milliseconds timeout) {
  auto channel = find_daemon(runtime_directory);
  if (!channel) {
    return true;
  }
  daemon::admin::Request request;
  request.mutable_flush()->mutable_skipped_addresses()->Assign(skipped_peers.begin(),
                                                               skipped_peers.end());
  std::string error;
  try {
    error = channel->call_daemon(request, timeout).error();
  } catch (const std::runtime_error& exception) {
    error = exception.what();
  }
  if (!error.empty()) {
    spdlog::warn(
        "overlayd still holds frames or lacks their acknowledgement, for example for a dead peer "
        "(--skip-absent or --force proceeds): {}",
        error);
  }
  return error.empty();
}

}  // namespace overlay::adopt
