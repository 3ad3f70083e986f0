#include "lab/traffic/generator.h"

#include <sys/signalfd.h>

#include <csignal>
#include <ctime>

#include "common/unix_socket.h"
#include "lab/traffic/poller.h"
#include "lab/traffic/record_file.h"

namespace overlay::traffic {
namespace {

constexpr size_t kMaxEventCount = 256;
/// Sending pauses after this many batches, so that receiving keeps up under overload.
constexpr size_t kMaxSendBatchCount = 4;
/// Above this rate an interrupt and a wake-up per frame would cost more than the frame itself.
constexpr double kPollingFps = 100'000;
constexpr Nanoseconds kDefaultPollInterval = 100 * kMicrosecond;
constexpr Nanoseconds kMaxSleep = kSecond;
/// How often a command that is not yet in effect is looked at without an event.
constexpr Nanoseconds kPendingReplyInterval = 10 * kMillisecond;

common::FileDescriptor open_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return common::check_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC), "create signalfd");
}

}  // namespace

Generator::Generator(const Plan& plan, GeneratorOptions options)
    : plan_(plan),
      options_(std::move(options)),
      clock_(options_.clock_offset),
      epoll_(common::check_descriptor(::epoll_create1(EPOLL_CLOEXEC), "create epoll")),
      listener_(common::listen_unix(options_.control_socket, SOCK_STREAM | SOCK_NONBLOCK)),
      signals_(open_termination_signals()),
      sender_(plan, clock_),
      receiver_(plan),
      guests_(plan, clock_, sender_, receiver_, epoll_.get(), options_.use_hugepages),
      event_streams_(clock_, receiver_, epoll_.get()) {
  watch_descriptor(epoll_.get(), listener_.get(), make_token(EventSource::kControlListener));
  watch_descriptor(epoll_.get(), signals_.get(), make_token(EventSource::kSignal));
}

void Generator::run_until_finished() {
  while (!is_finished_) {
    wait_for_events();
    send_due_frames();
    guests_.poll_guests(get_poll_interval() > 0);
    event_streams_.retry_connections();
    if (pending_reply_count_ > 0) {
      for (auto entry = clients_.begin(); entry != clients_.end();) {
        entry = serve_client(entry->second) ? std::next(entry) : clients_.erase(entry);
      }
    }
  }
  std::filesystem::remove(options_.control_socket);
}

Nanoseconds Generator::get_poll_interval() const {
  return options_.poll_interval.value_or(
      guests_.get_attached_fps() >= kPollingFps ? kDefaultPollInterval : 0);
}

void Generator::send_due_frames() {
  round_start_time_ = clock_.now();
  for (size_t count = 0;
       count < kMaxSendBatchCount && sender_.get_next_due_time() <= round_start_time_; ++count) {
    sender_.send_due_frames();
  }
}

void Generator::wait_for_events() {
  const Nanoseconds next_round_time = round_start_time_ + get_poll_interval();
  Nanoseconds send_time = sender_.get_next_due_time();
  if (send_time > round_start_time_) {
    send_time =
        guests_.has_polled_guests() ? next_round_time : std::max(send_time, next_round_time);
  }
  const Nanoseconds deadline =
      std::min({send_time, guests_.get_next_deadline(), event_streams_.get_next_deadline()});
  const Nanoseconds timeout = std::clamp<Nanoseconds>(
      deadline - clock_.now(), 0, pending_reply_count_ > 0 ? kPendingReplyInterval : kMaxSleep);
  const timespec interval = {timeout / kSecond, timeout % kSecond};
  std::array<epoll_event, kMaxEventCount> events;
  const int count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(), &interval, nullptr);
  for (int index = 0; index < count; ++index) {
    dispatch_event(events[index].data.u64);
  }
}

void Generator::dispatch_event(uint64_t token) {
  const auto index = static_cast<uint32_t>(token);
  switch (get_event_source(token)) {
    case EventSource::kGuestFrames:
      guests_.on_frames_ready(index);
      break;
    case EventSource::kGuestSocket:
      guests_.on_socket_ready(index);
      break;
    case EventSource::kEventStream:
      event_streams_.on_stream_ready(index);
      break;
    case EventSource::kControlListener:
      accept_clients();
      break;
    case EventSource::kControlClient:
      if (const auto entry = clients_.find(index);
          entry != clients_.end() && !serve_client(entry->second)) {
        clients_.erase(entry);
      }
      break;
    case EventSource::kSignal:
      write_result();
      break;
  }
}

void Generator::accept_clients() {
  for (int socket = 0;
       (socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    clients_.emplace(socket, Client{LineReader(common::FileDescriptor(socket))});
    watch_descriptor(epoll_.get(), socket, make_token(EventSource::kControlClient, socket));
  }
}

bool Generator::serve_client(Client& client) {
  const bool is_open = client.reader.read_input();
  while (true) {
    std::optional<Json> reply;
    try {
      if (!client.pending_reply) {
        const auto line = client.reader.take_line();
        if (!line) {
          return is_open;
        }
        client.pending_reply = start_command(Json::parse(*line));
        ++pending_reply_count_;
      }
      reply = client.pending_reply();
      if (!reply) {
        return true;
      }
      reply->update({{"ok", true}, {"time_ns", clock_.now()}});
    } catch (const std::exception& error) {
      reply = {{"ok", false}, {"error", error.what()}};
    }
    pending_reply_count_ -= std::exchange(client.pending_reply, nullptr) != nullptr;
    try {
      common::write_all(client.reader.get_socket(),
                        reply->dump(-1, ' ', false, Json::error_handler_t::replace) + "\n",
                        "control socket");
    } catch (const std::system_error&) {
      return false;
    }
  }
}

Generator::PendingReply Generator::start_command(const Json& command) {
  reject_unknown_keys(command, "a command",
                      {"command", "ports", "sockets", "origin_ns", "vm", "name"});
  const std::string name = command.at("command");
  if (name == "detach") {
    const uint32_t vm = plan_.vm_names.get_index(command.at("vm"));
    guests_.begin_detach(vm);
    return [this, vm]() -> std::optional<Json> {
      const auto state = guests_.try_finish_detach(vm);
      return state ? std::optional(Json{{"state", *state}}) : std::nullopt;
    };
  }
  if (name == "stop") {
    sender_.stop_schedule(clock_.now());
    return [this] {
      return sender_.get_next_due_time() == kNever ? std::optional(Json::object()) : std::nullopt;
    };
  }
  return [reply = execute_command(name, command)] { return std::optional(reply); };
}

Json Generator::execute_command(const std::string& name, const Json& command) {
  if (name == "get_status") {
    return {{"attached", guests_.get_attached_count()},
            {"connected", guests_.count_connected()},
            {"event_streams_connected", event_streams_.count_connected()},
            {"frames_sent", sender_.get_sent_count()},
            {"frames_skipped", sender_.get_skipped_count()},
            {"frames_received", receiver_.get_received_count()},
            {"too_big_signals", receiver_.get_signal_count()},
            {"violations", receiver_.get_violation_count()}};
  }
  if (name == "attach") {
    for (const Json& port : command.at("ports")) {
      guests_.attach_guest(port);
    }
  } else if (name == "watch_events") {
    for (const Json& socket : command.at("sockets")) {
      reject_unknown_keys(socket, "an entry of sockets", {"host", "path"});
      event_streams_.add_stream(socket.at("path").get<std::string>());
    }
  } else if (name == "start") {
    sender_.start_schedule(command.at("origin_ns"));
  } else if (name == "stall" || name == "unstall") {
    guests_.set_stalled(plan_.vm_names.get_index(command.at("vm")), name == "stall");
  } else if (name == "pause_stream" || name == "resume_stream") {
    sender_.set_stream_paused(plan_.stream_names.get_index(command.at("name")),
                              name == "pause_stream");
  } else if (name == "finish") {
    write_result();
  } else {
    throw common::InputError(fmt::format("'{}' is not a command", name));
  }
  return Json::object();
}

void Generator::write_result() {
  records::GuestRecord record;
  sender_.stop_schedule(clock_.now());
  guests_.add_to_record(record);
  sender_.add_to_record(record);
  receiver_.add_to_record(record);
  record.set_plan_digest(plan_.digest);
  record.set_finish_ns(clock_.now());
  record.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  write_record_file(options_.result_file, std::move(record));
  is_finished_ = true;
}

}  // namespace overlay::traffic
