#include "controller/update_sender.h"

namespace overlay::controller {
namespace {

/// Of each of the four workers: 10,000 messages a second in all.
constexpr size_t kBurstSize = 4;
constexpr auto kBurstInterval = std::chrono::microseconds(1600);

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
  workers_[index].queued.emplace_back(std::move(stream), std::move(message));
}

size_t UpdateSender::flush_messages() {
  size_t count = 0;
  for (Worker& worker : workers_) {
    if (worker.queued.empty()) {
      continue;
    }
    count += worker.queued.size();
    unsent_count_ += worker.queued.size();
    const std::scoped_lock lock(worker.mutex);
    std::ranges::move(worker.queued, std::back_inserter(worker.flushed));
    worker.queued.clear();
    worker.has_flushed.notify_one();
  }
  return count;
}

void UpdateSender::send_until_stopped(Worker& worker, const std::stop_token& stop_token) {
  std::unique_lock lock(worker.mutex);
  while (worker.has_flushed.wait(lock, stop_token, [&] { return !worker.flushed.empty(); })) {
    Messages messages = std::exchange(worker.flushed, {});
    lock.unlock();
    const auto start_time = std::chrono::steady_clock::now();
    for (size_t index = 0; index < messages.size(); ++index) {
      std::this_thread::sleep_until(start_time + index / kBurstSize * kBurstInterval);
      messages[index].first->send(std::move(messages[index].second));
    }
    unsent_count_ -= messages.size();
    messages.clear();
    lock.lock();
  }
}

}  // namespace overlay::controller
