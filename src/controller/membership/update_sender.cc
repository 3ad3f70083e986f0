#include "controller/membership/update_sender.h"

namespace overlay::controller {
namespace {

/// Of each of the four workers: 5,700 messages a second in all. Near 10,000, the hosts' replies
/// saturate gRPC's poller (journal/change-cost.md).
constexpr size_t kBurstSize = 4;
constexpr auto kBurstInterval = std::chrono::microseconds(2800);
/// 16 ms of sending.
constexpr size_t kMaxUnsentCount = 92;

/// A snapshot takes as long to encode and to encrypt as many deltas.
size_t get_weight(const schema::ControllerMessage& message) {
  constexpr size_t kBytesPerMessage = size_t{64} << 10;
  return 1 + message.ByteSizeLong() / kBytesPerMessage;
}

}  // namespace

UpdateSender::UpdateSender() {
  for (Worker& worker : workers_) {
    worker.thread = std::jthread(
        [this, &worker](const std::stop_token& token) { send_until_stopped(worker, token); });
  }
}

void UpdateSender::queue_message(std::shared_ptr<HostStream> stream,
                                 schema::ControllerMessage message) {
  const size_t index = std::hash<std::string>()(stream->get_hello().host_name()) % workers_.size();
  unsent_count_ += get_weight(message);
  workers_[index].queued.emplace_back(std::move(stream), std::move(message));
}

bool UpdateSender::has_capacity() const { return unsent_count_ < kMaxUnsentCount; }

void UpdateSender::flush_messages() {
  for (Worker& worker : workers_) {
    if (worker.queued.empty()) {
      continue;
    }
    const std::scoped_lock lock(worker.mutex);
    std::ranges::move(worker.queued, std::back_inserter(worker.flushed));
    worker.queued.clear();
    worker.has_flushed.notify_one();
  }
}

void UpdateSender::send_until_stopped(Worker& worker, const std::stop_token& stop_token) {
  std::chrono::steady_clock::time_point due_time;
  size_t sent_count = 0;
  std::unique_lock lock(worker.mutex);
  while (worker.has_flushed.wait(lock, stop_token, [&] { return !worker.flushed.empty(); })) {
    Messages messages = std::exchange(worker.flushed, {});
    lock.unlock();
    due_time = std::max(due_time, std::chrono::steady_clock::now() - kBurstInterval);
    for (auto& [stream, message] : messages) {
      if (++sent_count % kBurstSize == 0) {
        std::this_thread::sleep_until(due_time += kBurstInterval);
      }
      const size_t weight = get_weight(message);
      stream->send(std::move(message));
      unsent_count_ -= weight;
    }
    messages.clear();
    lock.lock();
  }
}

}  // namespace overlay::controller
