#include "adopt/owner_change.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "adopt/daemon_client.h"
#include "adopt/refusal_error.h"
#include "bridge/fast_path/fast_path.h"
#include "io/probe/spread_meter.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using daemon::AdminChannel;
using daemon::admin::OwnerChangeRequest;

/// It delays no frame, so it can wait for a lease to expire.
constexpr auto kFlushTimeout = 5s;
/// A request can wait for the kernel's RTNL lock.
constexpr auto kRequestTimeout = 120s;
/// With --force, an overlayd that takes longer to answer counts as stopped.
constexpr auto kForcedTimeout = 2s;

daemon::admin::Response call_daemon(AdminChannel& channel, const OwnerChangeRequest& step) {
  daemon::admin::Request request;
  *request.mutable_owner_change() = step;
  daemon::admin::Response response = channel.call_daemon(request, kRequestTimeout);
  if (!response.error().empty()) {
    throw RefusalError(response.error());
  }
  return response;
}

void prepare_change(AdminChannel& channel) {
  OwnerChangeRequest step;
  step.mutable_prepare();
  try {
    call_daemon(channel, step);
  } catch (const RefusalError& error) {
    throw std::runtime_error(
        fmt::format("overlayd cannot change the owner; retry, or reload it if it is of an earlier "
                    "release: {}",
                    error.what()));
  }
}

void measure_paths(AdminChannel& channel, const OwnerChangeOptions& options) {
  OwnerChangeRequest step;
  daemon::admin::PathSurveyRequest& survey = *step.mutable_measure();
  if (options.path_delay_spread) {
    survey.set_known_spread_us(options.path_delay_spread->count());
  }
  const daemon::admin::Response response = call_daemon(channel, step);
  for (const std::string& warning : response.problems()) {
    spdlog::warn("{}", warning);
  }
}

void start_change(AdminChannel& channel, const OwnerChangeOptions& options, bool is_hand_back) {
  OwnerChangeRequest step;
  daemon::admin::OwnerChangePlan& plan = *step.mutable_start();
  plan.set_is_hand_back(is_hand_back);
  plan.set_is_forced(options.is_forced);
  call_daemon(channel, step);
}

/// Returns nothing if overlayd does not run or, with --force, does not answer.
std::optional<AdminChannel> connect_if_running(const OwnerChangeOptions& options) {
  std::optional<AdminChannel> channel = find_daemon(options.runtime_directory);
  if (channel && options.is_forced) {
    daemon::admin::Request request;
    request.mutable_get_status();
    try {
      channel->call_daemon(request, kForcedTimeout);
    } catch (const std::runtime_error& error) {
      spdlog::warn("overlayd does not answer, and the frames that it has may be reordered: {}",
                   error.what());
      return std::nullopt;
    }
  }
  return channel;
}

/// No process holds frames, so the owner changes only after the last packets have arrived.
void wait_for_stopped_daemon(const OwnerChangeOptions& options) {
  const protocol::Time stop_time = std::chrono::steady_clock::now();
  const protocol::Time deadline = stop_time + protocol::kMaxPacketLifetime;
  io::SpreadMeter meter(options.host_address, options.path_delay_spread);
  std::ranges::for_each(options.peers, [&](uint32_t peer) { meter.add_peer(peer); });
  while (!meter.is_idle()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return;
    }
    meter.run_step(1ms);
  }
  protocol::Duration delay{};
  for (const auto& [peer, paths] : meter.get_results()) {
    delay = std::max(delay, paths.spread.value_or(protocol::kMaxPacketLifetime));
  }
  std::this_thread::sleep_until(stop_time + delay);
}

}  // namespace

void add_clsact_qdiscs(AdminChannel& channel, std::span<const int> ifindexes, bool is_forced) {
  prepare_change(channel);
  for (const int ifindex : ifindexes) {
    OwnerChangeRequest step;
    step.set_add_clsact_qdisc(ifindex);
    try {
      call_daemon(channel, step);
    } catch (const RefusalError& error) {
      if (!is_forced) {
        throw RefusalError(fmt::format("{} (--force proceeds)", error.what()));
      }
      spdlog::warn("{}", error.what());
    }
  }
}

void give_traffic_to_daemon(AdminChannel& channel, const OwnerChangeOptions& options,
                            const std::function<void()>& before_start) {
  prepare_change(channel);
  measure_paths(channel, options);
  before_start();
  start_change(channel, options, /*is_hand_back=*/false);
}

void give_traffic_to_kernel(Steering& steering, const OwnerChangeOptions& options,
                            const std::function<void()>& before_start) {
  std::optional<AdminChannel> channel = connect_if_running(options);
  if (!channel) {
    bridge::FastPath::stop_sending(steering);
    wait_for_stopped_daemon(options);
    channel = connect_if_running(options);
  }
  if (!channel) {
    before_start();
    steering.set_owner(bridge::kOwnerKernel);
    return;
  }
  // Only overlayd can send again the frames that a peer has missed.
  if (!flush_daemon(options.runtime_directory, options.absent_peers, kFlushTimeout) &&
      !options.is_forced) {
    throw std::runtime_error("the change was cancelled and traffic stays on its old path; retry");
  }
  try {
    prepare_change(*channel);
  } catch (const std::runtime_error& error) {
    if (!options.is_forced) {
      throw;
    }
    spdlog::warn("frames may be reordered: {}", error.what());
    before_start();
    steering.set_owner(bridge::kOwnerKernel);
    return;
  }
  measure_paths(*channel, options);
  before_start();
  start_change(*channel, options, /*is_hand_back=*/true);
}

OwnerChangeResult wait_for_owner_change(const OwnerChangeOptions& options) {
  std::optional<AdminChannel> channel = connect_if_running(options);
  if (!channel) {
    return {};
  }
  OwnerChangeRequest step;
  step.mutable_wait();
  const daemon::admin::OwnerChangeResult result = call_daemon(*channel, step).owner_change_result();
  if (result.dropped_count() != 0) {
    spdlog::warn("{} held packets were dropped", result.dropped_count());
  }
  return {std::chrono::microseconds(result.hold_us()), result.held_count()};
}

}  // namespace overlay::adopt
