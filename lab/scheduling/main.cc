// Measures how long the kernel keeps the lab's forwarding threads waiting for a CPU. A thread that
// sleeps, is stopped or is busy does not wait, so the product's own delays are not in the result.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <optional>
#include <thread>

#include "common/file_descriptor.h"
#include "common/program.h"
#include "lab/traffic/reference_time.h"

namespace overlay::scheduling {
namespace {

using traffic::kMillisecond;
using traffic::Nanoseconds;

constexpr Nanoseconds kMinSampleInterval = 20 * kMillisecond;
/// The interval grows with the number of threads, which bounds the monitor's share of a CPU.
constexpr Nanoseconds kIntervalPerThread = 50 * traffic::kMicrosecond;
constexpr int kSamplesPerScan = 10;
constexpr Nanoseconds kMinReportedDelay = kMillisecond;

/// The kernel truncates a process name to 15 characters.
bool is_on_frame_path(std::string_view name) {
  return name.starts_with("overlayd") || name == "overlay-fabric" || name == "overlay-traffic";
}

class ThreadSet {
 public:
  size_t get_thread_count() const { return threads_.size(); }

  /// Adds the new threads of the PID namespace. Processes may end meanwhile.
  void scan_processes() {
    for (const auto& process : std::filesystem::directory_iterator("/proc")) {
      std::string name;
      std::getline(std::ifstream(process.path() / "comm"), name);
      if (!is_on_frame_path(name)) {
        continue;
      }
      std::error_code error;
      for (std::filesystem::directory_iterator task(process.path() / "task", error), end;
           !error && task != end; task.increment(error)) {
        add_thread(task->path());
      }
    }
  }

  /// The longest time that one thread has waited since the last call.
  Nanoseconds take_max_wait_time() {
    Nanoseconds max_wait_time = 0;
    for (auto entry = threads_.begin(); entry != threads_.end();) {
      auto& [id, thread] = *entry;
      const std::optional<Nanoseconds> total = read_wait_time(thread.statistics.get());
      if (!total) {
        threads_.erase(entry++);
        continue;
      }
      const Nanoseconds wait_time = *total - std::exchange(thread.wait_time, *total);
      // A thread that lowered its own priority chose to wait.
      if (wait_time > max_wait_time && ::getpriority(PRIO_PROCESS, id) <= own_nice_value_ &&
          ::sched_getscheduler(id) != SCHED_IDLE) {
        max_wait_time = wait_time;
      }
      ++entry;
    }
    return max_wait_time;
  }

 private:
  struct Thread {
    common::FileDescriptor statistics;
    Nanoseconds wait_time;
  };

  /// The second field of a schedstat file. Empty if the thread has ended.
  static std::optional<Nanoseconds> read_wait_time(int descriptor) {
    std::array<char, 128> buffer;
    const ssize_t size = ::pread(descriptor, buffer.data(), buffer.size(), 0);
    const std::pair<absl::string_view, absl::string_view> fields =
        absl::StrSplit(absl::string_view(buffer.data(), std::max<ssize_t>(size, 0)), ' ');
    Nanoseconds wait_time = 0;
    return absl::SimpleAtoi(fields.second, &wait_time) ? std::optional(wait_time) : std::nullopt;
  }

  void add_thread(const std::filesystem::path& directory) {
    const pid_t id = std::stoi(directory.filename());
    if (threads_.contains(id)) {
      return;
    }
    common::FileDescriptor statistics(
        ::open((directory / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
    if (const std::optional<Nanoseconds> wait_time = read_wait_time(statistics.get())) {
      threads_.emplace(id, Thread{std::move(statistics), *wait_time});
    }
  }

  int own_nice_value_ = ::getpriority(PRIO_PROCESS, 0);
  absl::flat_hash_map<pid_t, Thread> threads_;
};

/// The time in which a hypervisor kept the machine's CPUs from running.
class StealMeter {
 public:
  /// The longest that one CPU has certainly lost since the last call.
  Nanoseconds take_max_steal_time() {
    constexpr size_t kStealFieldIndex = 8;
    int64_t max_tick_count = 0;
    std::ifstream file("/proc/stat");
    std::string line;
    std::getline(file, line);  // The sum of all CPUs.
    while (std::getline(file, line) && line.starts_with("cpu")) {
      const std::vector<std::string> fields = absl::StrSplit(line, ' ');
      const int64_t total = std::stoll(fields.at(kStealFieldIndex));
      int64_t& previous = tick_counts_.try_emplace(fields[0], total).first->second;
      max_tick_count = std::max(max_tick_count, total - std::exchange(previous, total));
    }
    return (max_tick_count - 1) * traffic::kSecond / ::sysconf(_SC_CLK_TCK);
  }

 private:
  /// By the CPU's name.
  absl::flat_hash_map<std::string, int64_t> tick_counts_;
};

[[noreturn]] void monitor_forever(const traffic::ReferenceClock& clock, std::ostream& output) {
  ThreadSet threads;
  StealMeter steal_meter;
  Nanoseconds previous_time = clock.now();
  for (uint64_t count = 0;; ++count) {
    if (count % kSamplesPerScan == 0) {
      threads.scan_processes();
    }
    const Nanoseconds interval =
        std::max<Nanoseconds>(kMinSampleInterval, threads.get_thread_count() * kIntervalPerThread);
    const Nanoseconds due_time = clock.now() + interval;
    std::this_thread::sleep_for(std::chrono::nanoseconds(interval));
    // The monitor's own lateness shows the times in which the whole machine was stopped.
    const Nanoseconds lateness = clock.now() - due_time;
    const Nanoseconds delay =
        std::max({lateness, threads.take_max_wait_time(), steal_meter.take_max_steal_time()});
    const Nanoseconds time = clock.now();
    if (delay >= kMinReportedDelay) {
      // The kernel counts a wait when it ends.
      output << previous_time - delay << ' ' << time << ' ' << delay << '\n' << std::flush;
    }
    previous_time = time;
  }
}

}  // namespace
}  // namespace overlay::scheduling

int main(int argc, char** argv) {
  using namespace overlay;
  CLI::App app("Records the scheduling delay of the lab's processes until it is killed",
               "overlay-scheduling-monitor");
  std::filesystem::path output_file;
  traffic::Nanoseconds clock_offset = 0;
  app.add_option("--output", output_file, "Receives lines of START_NS END_NS DELAY_NS")->required();
  app.add_option("--clock-offset-ns", clock_offset,
                 "Turns this machine's clock into reference time");
  return common::run_program(app, argc, argv, [&]() -> int {
    std::ofstream output;
    output.exceptions(std::ios::failbit | std::ios::badbit);
    output.open(output_file);
    std::cout << "ready\n" << std::flush;
    scheduling::monitor_forever(traffic::ReferenceClock(clock_offset), output);
  });
}
