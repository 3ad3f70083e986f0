// Adds and removes VMs of the fleet of large_fleet.py on a fixed schedule, and times each change
// from when it was due until all its hosts have applied it. Prints the figures as JSON.
#include <absl/random/random.h>
#include <absl/synchronization/mutex.h>
#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "common/program.h"
#include "ctl/operator_client.h"

namespace overlay {
namespace {

namespace api = schema::v1;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Options {
  ctl::ClientOptions client;
  double rate = 500;
  double duration_s = 10;
  uint32_t client_count = 128;
  uint32_t host_count = 1000;
  uint32_t first_network = 1;
  uint32_t network_count = 1;
  bool spreads_clients = false;
  bool skips_absent_hosts = false;
  uint32_t spanning_interval = 0;
  uint32_t burst_size = 0;
};

/// In milliseconds.
struct Latencies {
  std::vector<double> others;
  std::vector<double> spanning;
  /// Of all changes, from the call until the commit.
  std::vector<double> commits;
};

std::string format_latencies(std::vector<double> latencies, std::string_view prefix) {
  std::ranges::sort(latencies);
  return fmt::format(
      R"("{0}median_ms": {1:.0f}, "{0}p90_ms": {2:.0f}, "{0}p99_ms": {3:.0f}, "{0}max_ms": {4:.0f})",
      prefix, latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 9 / 10),
      latencies.at(latencies.size() * 99 / 100), latencies.back());
}

class LoadClient {
 public:
  LoadClient(const Options& options, uint32_t index)
      : options_(options), client_(select_endpoints(options, index)) {
    client_.get_audit_log(1);
  }

  Latencies run_changes(Clock::time_point start_time, std::atomic<uint64_t>& count) {
    Latencies latencies;
    while (true) {
      const uint64_t number = count++;
      const bool is_burst = options_.burst_size != 0;
      const auto due_time =
          start_time + Seconds(is_burst ? 0 : static_cast<double>(number) / options_.rate);
      if (is_burst ? number >= options_.burst_size
                   : std::max<Seconds>(due_time - start_time, Clock::now() - start_time).count() >=
                         options_.duration_s) {
        return latencies;
      }
      const bool is_spanning =
          options_.spanning_interval != 0 && number % options_.spanning_interval == 0;
      std::this_thread::sleep_until(due_time);
      const Clock::time_point call_time = Clock::now();
      api::ChangeResponse response = make_change(is_spanning);
      latencies.commits.push_back(1000 * Seconds(Clock::now() - call_time).count());
      wait_for_hosts(std::move(response));
      (is_spanning ? latencies.spanning : latencies.others)
          .push_back(1000 * Seconds(Clock::now() - due_time).count());
    }
  }

 private:
  static ctl::ClientOptions select_endpoints(const Options& options, uint32_t index) {
    ctl::ClientOptions client = options.client;
    if (options.spreads_clients) {
      client.endpoints = {client.endpoints[index % client.endpoints.size()]};
    }
    return client;
  }

  api::ChangeResponse make_change(bool is_spanning) {
    api::ChangeRequest request;
    std::string& vm_name = is_spanning ? spanning_vm_name_ : vm_name_;
    if (vm_name.empty() || options_.burst_size != 0) {
      const uint64_t number = absl::Uniform<uint64_t>(generator_, 0, uint64_t{1} << 40);
      schema::VmSpec& spec = *request.mutable_edit()->mutable_add()->add_vms();
      spec.set_network(fmt::format(
          "n{}", is_spanning ? 0
                             : options_.first_network +
                                   absl::Uniform(generator_, 0U, options_.network_count)));
      spec.set_host(fmt::format("h{:04}", absl::Uniform(generator_, 0U, options_.host_count)));
      spec.mutable_vm()->set_name(vm_name = fmt::format("load-{}", number));
      spec.mutable_vm()->set_mac(0x060000000000 + number);
      spec.mutable_vm()->set_guest_mtu(1500);
    } else {
      request.mutable_edit()->set_remove_vm(std::exchange(vm_name, {}));
    }
    client_.reset_deadline();
    return client_.make_change(request, /*retries_refusal=*/true);
  }

  void wait_for_hosts(api::ChangeResponse response) {
    api::WaitRequest wait;
    wait.set_skips_absent_hosts(options_.skips_absent_hosts);
    wait.mutable_hosts()->Swap(response.mutable_affected_hosts());
    wait.set_revision(response.revision());
    client_.wait_until(wait);
  }

  const Options& options_;
  ctl::OperatorClient client_;
  absl::BitGen generator_;
  std::string vm_name_;
  std::string spanning_vm_name_;
};

int run_load(const Options& options) {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  std::deque<LoadClient> clients;
  for (uint32_t index = 0; index < options.client_count; ++index) {
    clients.emplace_back(options, index);
  }
  const Clock::time_point start_time = Clock::now() + std::chrono::milliseconds(100);
  std::atomic<uint64_t> count = 0;
  std::vector<std::future<Latencies>> results;
  results.reserve(clients.size());
  for (LoadClient& client : clients) {
    results.push_back(
        std::async(std::launch::async, [&] { return client.run_changes(start_time, count); }));
  }
  Latencies all;
  for (auto& result : results) {
    const Latencies latencies = result.get();
    std::ranges::copy(latencies.others, std::back_inserter(all.others));
    std::ranges::copy(latencies.spanning, std::back_inserter(all.spanning));
    std::ranges::copy(latencies.commits, std::back_inserter(all.commits));
  }
  const size_t done_count = all.others.size() + all.spanning.size();
  fmt::print(R"({{"done_count": {}, "rate": {:.0f}, {}, {}{}}})"
             "\n",
             done_count,
             static_cast<double>(done_count) / Seconds(Clock::now() - start_time).count(),
             format_latencies(all.commits, "commit_"), format_latencies(all.others, ""),
             all.spanning.empty() ? "" : ", " + format_latencies(all.spanning, "spanning_"));
  return 0;
}

}  // namespace
}  // namespace overlay

int main(int argc, char** argv) {
  CLI::App app("Measures the rate and the latency of VM changes", "change_load");
  overlay::Options options;
  overlay::ctl::add_client_options(app, options.client);
  app.add_option("--rate", options.rate, "Changes that are due each second");
  app.add_option("--duration", options.duration_s, "Seconds");
  app.add_option("--clients", options.client_count, "Changes that can be in progress at once");
  app.add_option("--hosts", options.host_count, "Hosts to choose from");
  app.add_option("--first-network", options.first_network, "The first network to choose from");
  app.add_option("--networks", options.network_count, "Networks to choose from");
  app.add_option("--spanning-interval", options.spanning_interval,
                 "One change in this many is in network n0");
  app.add_option("--burst", options.burst_size, "Add this many VMs, which are all due at once");
  app.add_flag("--skip-absent", options.skips_absent_hosts, "Do not wait for absent hosts");
  app.add_flag("--spread", options.spreads_clients, "Use every controller, and not the first");
  return overlay::common::run_program(app, argc, argv, [&] { return overlay::run_load(options); });
}
