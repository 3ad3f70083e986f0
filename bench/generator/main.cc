// Saturates one switch with a bounded number of frames in flight, and prints what it forwarded and
// the CPU time that took as one JSON object. It can then search for the highest constant rate at
// which the switch loses nothing.
#include <absl/strings/escaping.h>

#include <deque>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/generator/cpu_placement.h"
#include "bench/generator/guest_group.h"
#include "bench/generator/mirror.h"
#include "common/program.h"
#include "common/system_error.h"

namespace overlay::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr int kMaxStartAttemptCount = 100;
constexpr auto kQuietDuration = 50ms;
constexpr auto kThreadStartDuration = 10ms;
constexpr auto kOpenLoopDuration = 100ms;

struct Options {
  std::vector<std::string> guests;
  std::vector<std::string> uplinks;
  std::vector<uint16_t> cpus;
  std::optional<uint16_t> switch_cpu;
  std::vector<pid_t> host_pids;
  std::string control_key = std::string(64, '0');
  uint32_t guest_thread_count = 1;
  double warm_up_seconds = 1;
  double seconds = 2;
  double offered_fps = 0;
  WorkloadOptions workload{
      .seed = 1, .flow_count = 50000, .peer_count = 2, .window = 1024, .frame_sizes = {64}};
  bool use_hugepages = false;
  bool has_only_geneve_peers = false;
  bool has_loss_repair = false;
  bool measures_delay = false;
  bool searches_loss_free_rate = false;
};

/// Totals by name.
using Sample = std::map<std::string, double>;

double read_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw std::runtime_error("process " + std::to_string(pid) + " of the host has exited");
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

template <typename Condition>
bool wait_until(Condition condition, Clock::duration timeout) {
  for (const auto deadline = Clock::now() + timeout; !condition();
       std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > deadline) {
      return false;
    }
  }
  return true;
}

class Generator {
 public:
  explicit Generator(const Options& options) : options_(options), uplinks_(options.uplinks.size()) {
    const uint32_t window = options.workload.window;
    wire::ControlKey key{};
    std::ranges::copy(absl::HexStringToBytes(options.control_key.substr(0, 2 * key.size())),
                      key.begin());
    for (size_t index = 0; index < uplinks_.size(); ++index) {
      // Control packets come on top of the window.
      uplinks_[index].device =
          open_device(options.uplinks[index], {std::bit_ceil(2 * window), options.use_hugepages});
      devices_.push_back(uplinks_[index].device.get());
      Mirror& mirror = mirrors_.emplace_back(uplinks_, index, key);
      mirror.has_only_geneve_peers = options.has_only_geneve_peers;
      mirror.has_loss_repair = options.has_loss_repair;
    }
    const size_t group_count = std::min<size_t>(options.guest_thread_count, options.guests.size());
    WorkloadOptions workload = options.workload;
    workload.flow_count /= group_count;
    workload.window /= group_count;
    for (size_t group = 0; group < group_count; ++group, ++workload.seed) {
      std::vector<Guest> guests;
      for (size_t index = group; index < options.guests.size(); index += group_count) {
        guest_devices_.push_back(open_device(
            options.guests[index], {std::bit_ceil(2 * workload.window), options.use_hugepages}));
        devices_.push_back(guest_devices_.back().get());
        guests.push_back({static_cast<uint16_t>(index), devices_.back()});
      }
      groups_.emplace_back(std::move(guests), workload);
      if (options.measures_delay) {
        groups_.back().start_timing(options.offered_fps / static_cast<double>(group_count));
      }
    }
  }

  Sample run_benchmark() {
    const auto are_connected = [this] {
      return std::ranges::count_if(devices_, &FrameDevice::try_connect) == std::ssize(devices_);
    };
    if (!wait_until(are_connected, 20s)) {
      throw std::runtime_error("the switch did not accept every vhost-user connection within 20 s");
    }
    // A switch may drop or hold its first frames while its ports come up.
    for (int attempt = 0; attempt < kMaxStartAttemptCount; ++attempt) {
      Sample sample = run_phase(Seconds(0.05), 300ms);
      if (sample["received_frames"] > 0 && sample["lost_frames"] == 0 &&
          sample["invalid_frames"] == 0) {
        break;
      }
    }
    run_phase(Seconds(options_.warm_up_seconds), 2s);
    if (options_.switch_cpu) {
      sort_by_latency(cpus_, *options_.switch_cpu);
    }
    Sample result = run_phase(Seconds(options_.seconds), 2s);
    for (size_t index = 0; options_.switch_cpu && index < get_thread_count(); ++index) {
      result["core_latency_ns"] += measure_latency_ns(*options_.switch_cpu, cpus_[index]) /
                                   static_cast<double>(get_thread_count());
    }
    if (options_.measures_delay) {
      DelayHistogram delays;
      for (const GuestGroup& group : groups_) {
        delays.add_histogram(group.delays);
      }
      result["delay_p50_us"] = delays.get_quantile_us(0.5);
      result["delay_p99_us"] = delays.get_quantile_us(0.99);
      result["delay_p99_9_us"] = delays.get_quantile_us(0.999);
    }
    if (options_.searches_loss_free_rate) {
      result["loss_free_share"] = search_loss_free_share(result["sent_frames"] / result["seconds"]);
    }
    return result;
  }

 private:
  /// Bisects for the highest share of `closed_loop_fps` at which most trials lose nothing. A single
  /// trial would measure the machine's longest pause instead of the switch.
  double search_loss_free_share(double closed_loop_fps) {
    constexpr int kStepCount = 6;
    constexpr int kTrialCount = 3;
    double passed_share = 0;
    double failed_share = 1.28;
    for (int step = 0; step < kStepCount; ++step) {
      const double share = (passed_share + failed_share) / 2;
      int pass_count = 0;
      for (int trial = 0; trial < kTrialCount; ++trial) {
        pass_count += is_loss_free(share * closed_loop_fps) ? 1 : 0;
      }
      (2 * pass_count > kTrialCount ? passed_share : failed_share) = share;
    }
    return passed_share;
  }

  bool is_loss_free(double fps) {
    // A generator that falls short of the rate has not tested it.
    constexpr double kMinOfferedShare = 0.98;
    offered_fps_ = fps;
    Sample sample = run_phase(kOpenLoopDuration, 300ms);
    return sample["lost_frames"] + sample["invalid_frames"] + sample["refused_frames"] == 0 &&
           sample["sent_frames"] >= kMinOfferedShare * fps * sample["seconds"];
  }

  /// Rates cover `duration`. Lost and invalid frames also cover the time until all have returned.
  Sample run_phase(Seconds duration, Clock::duration drain_timeout) {
    for (GuestGroup& group : groups_) {
      group.reset_window();
    }
    is_sending_ = true;
    const Sample start = take_sample();
    // The threads need time to start, which is no delay of the switch.
    phase_start_time_ = Clock::now() + (options_.measures_delay ? kThreadStartDuration : 0ms);
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < get_thread_count(); ++index) {
      threads.emplace_back([this, index](const std::stop_token& stop) { run_thread(index, stop); });
    }
    std::this_thread::sleep_for(duration);
    Sample result = take_sample(start);
    is_sending_ = false;
    const auto count_missing = [&] {
      Sample sample = take_sample(start);
      return sample["sent_frames"] - sample["received_frames"];
    };
    // Late frames of an earlier phase can make the count zero early, so it must also be constant.
    wait_until(
        [&] {
          const double missing_count = count_missing();
          std::this_thread::sleep_for(kQuietDuration);
          return idle_thread_count_ == threads.size() && missing_count <= 0 &&
                 count_missing() == missing_count;
        },
        drain_timeout);
    threads.clear();
    idle_thread_count_ = 0;
    result["lost_frames"] = count_missing();
    result["invalid_frames"] = take_sample(start)["invalid_frames"];
    return result;
  }

  size_t get_thread_count() const {
    return std::min(options_.cpus.size(), mirrors_.size() + groups_.size());
  }

  /// With too few CPUs, a thread serves several mirrors and guest groups.
  void run_thread(size_t thread_index, const std::stop_token& stop) {
    pin_thread(cpus_[thread_index]);
    const std::function<std::chrono::nanoseconds()> read_time = [this] {
      return Clock::now() - phase_start_time_;
    };
    for (bool is_sending = true; !stop.stop_requested();) {
      if (is_sending && !is_sending_.load(std::memory_order_relaxed)) {
        is_sending = false;
        ++idle_thread_count_;
      }
      for (size_t index = thread_index; index < mirrors_.size() + groups_.size();
           index += get_thread_count()) {
        if (index < mirrors_.size()) {
          mirrors_[index].reflect_packets();
          continue;
        }
        GuestGroup& group = groups_[index - mirrors_.size()];
        if (is_sending && options_.measures_delay) {
          group.send_scheduled_frames(read_time());
        } else if (is_sending && offered_fps_ > 0) {
          const double seconds = Seconds(Clock::now() - phase_start_time_).count();
          group.send_due_frames(std::llround(seconds * offered_fps_) / groups_.size());
        } else if (is_sending) {
          group.send_frames();
        }
        group.receive_frames(read_time);
      }
    }
  }

  /// Returns the totals less `baseline`.
  Sample take_sample(const Sample& baseline = {}) const {
    Sample sample = {{"seconds", Seconds(Clock::now().time_since_epoch()).count()}};
    for (const pid_t pid : options_.host_pids) {
      sample["host_cpu_seconds"] += read_cpu_seconds(pid);
    }
    for (const FrameDevice* device : devices_) {
      sample["host_cpu_seconds"] += device->host_time_ns.get() * 1e-9;
      sample["system_call_seconds"] += device->host_time_ns.get() * 1e-9;
    }
    for (const GuestGroup& group : groups_) {
      sample["sent_frames"] += group.sent_count.get();
      sample["refused_frames"] += group.refused_count.get();
      sample["received_frames"] += group.received_count.get();
      sample["invalid_frames"] += group.invalid_count.get();
    }
    for (const Mirror& mirror : mirrors_) {
      sample["vxlan_frames"] += mirror.frame_counts[wire::kVxlan].get();
      sample["geneve_frames"] += mirror.frame_counts[wire::kGeneve].get();
      sample["control_packets"] += mirror.control_count.get();
      sample["invalid_frames"] += mirror.invalid_count.get();
    }
    for (const auto& [name, value] : baseline) {
      sample[name] -= value;
    }
    return sample;
  }

  const Options& options_;
  std::vector<uint16_t> cpus_ = options_.cpus;
  std::vector<UplinkQueue> uplinks_;
  std::vector<std::unique_ptr<FrameDevice>> guest_devices_;
  std::vector<FrameDevice*> devices_;
  std::deque<Mirror> mirrors_;
  std::deque<GuestGroup> groups_;
  /// 0 in a closed loop.
  double offered_fps_ = options_.offered_fps;
  Clock::time_point phase_start_time_;
  std::atomic<bool> is_sending_ = false;
  std::atomic<size_t> idle_thread_count_ = 0;
};

void add_options(CLI::App& app, Options& options) {
  app.add_option("--guests", options.guests, "Device of each local VM")->required();
  app.add_option("--uplinks", options.uplinks, "Device of each uplink queue")
      ->required()
      ->expected(1, 8);
  app.add_option("--cpus", options.cpus, "CPUs for the generator's threads")->required();
  app.add_option("--switch-cpu", options.switch_cpu, "Prefer the CPUs nearest to this one");
  app.add_option("--host-pids", options.host_pids, "Processes whose CPU time is the host's");
  app.add_option("--control-key", options.control_key, "overlayd's control key, in hexadecimal");
  app.add_option("--guest-threads", options.guest_thread_count)->check(CLI::Range(1, 64));
  app.add_option("--warm-up-seconds", options.warm_up_seconds)->check(CLI::Range(0.0, 600.0));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.01, 600.0));
  auto* fps =
      app.add_option("--fps", options.offered_fps, "Send at this rate instead of in a closed loop");
  app.add_option("--seed", options.workload.seed);
  app.add_option("--flows", options.workload.flow_count)->check(CLI::Range(64, 65535));
  app.add_option("--peers", options.workload.peer_count)->check(CLI::Range(1, 65535));
  app.add_option("--window", options.workload.window, "Frames in flight")
      ->check(CLI::Range(64, 16384));
  app.add_option("--sizes", options.workload.frame_sizes)->check(CLI::Range(60, 1514));
  app.add_flag("--open-loop", options.searches_loss_free_rate, "Search for the loss-free rate");
  app.add_flag("--only-geneve-peers", options.has_only_geneve_peers, "Not every other peer");
  app.add_flag("--loss-repair", options.has_loss_repair, "Geneve frames have a sequence option");
  app.add_flag("--replies", options.workload.has_replies,
               "Send the requests and the replies of connections to 256 ports");
  app.add_flag("--delay", options.measures_delay, "Measure the round trip of every frame")
      ->needs(fps);
  app.add_flag("--hugepages", options.use_hugepages);
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("Traffic generator of bench/compare", "bench-generator");
  overlay::bench::Options options;
  overlay::bench::add_options(app, options);
  return overlay::common::run_program(app, argc, argv, [&] {
    std::cout << nlohmann::json(overlay::bench::Generator(options).run_benchmark()) << "\n";
    return 0;
  });
}
