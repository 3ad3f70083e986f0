#include "daemon/membership/controller_client.h"

#include <grpcpp/create_channel.h>

#include <random>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

/// A replica that does not finish the handshake is left after the link timeout. That is twice the
/// duration of its last handshake, so that a slow link or an overloaded replica gets to finish one.
/// The maximum covers the four round trips of a handshake at 10 s each.
constexpr std::chrono::milliseconds kMinLinkTimeout = 2s;
constexpr std::chrono::milliseconds kMaxLinkTimeout = 64s;
constexpr std::chrono::milliseconds kShortDnsTimeout = 250ms;
/// Added for the first answer. Pings find a hung replica, and leaving a busy one would only add to
/// the load.
constexpr std::chrono::milliseconds kAnswerMargin = 16s;
/// A replica is left if it has not answered a ping within the link timeout and this margin.
constexpr std::chrono::milliseconds kPingMargin = 1s;
constexpr std::chrono::milliseconds kPingInterval = 2s;
/// See Hello.max_silence_ms, which is the link timeout and this margin.
constexpr std::chrono::milliseconds kSilenceMargin = 5s;
constexpr std::chrono::milliseconds kHeartbeatInterval = 2s;
/// The delay after a stream ends or every replica has failed. Each is drawn from 50% to 100%.
constexpr std::chrono::milliseconds kMinBackoff = 100ms;
constexpr std::chrono::milliseconds kMaxBackoff = 2s;
/// A stream that ends sooner does not reset the backoff.
constexpr std::chrono::milliseconds kStableStreamDuration = 1s;
constexpr int kMaxMessageSize = 256 << 20;

std::chrono::milliseconds compute_link_timeout(std::chrono::steady_clock::time_point start_time) {
  const auto duration = std::chrono::steady_clock::now() - start_time;
  return std::clamp(2 * std::chrono::ceil<std::chrono::milliseconds>(duration), kMinLinkTimeout,
                    kMaxLinkTimeout);
}

/// Release 0.4.0 does not announce its version, but was the first to issue history IDs.
bool is_release_supported(const schema::ControllerMessage& first_message) {
  return !first_message.software_version().empty() ||
         first_message.assignment().epoch_history_id() != 0 ||
         first_message.assignment().revision_history_id() != 0;
}

}  // namespace

void ControllerClient::Link::collect_slow_channel() {
  if (slow_channel == nullptr) {
    return;
  }
  const grpc_connectivity_state state = slow_channel->GetState(false);
  if (state == GRPC_CHANNEL_READY) {
    timeout = compute_link_timeout(slow_start_time);
  }
  if (state != GRPC_CHANNEL_CONNECTING) {
    slow_channel.reset();
  }
}

ControllerClient::ControllerClient(const ControllerConfig& config, schema::Hello hello,
                                   Callbacks callbacks)
    : config_(config),
      callbacks_(std::move(callbacks)),
      hello_(std::move(hello)),
      thread_([this] { run_attempts(); }) {}

ControllerClient::~ControllerClient() {
  {
    const std::lock_guard lock(mutex_);
    should_exit_ = true;
  }
  close_stream();
  condition_.notify_all();
  thread_.join();
}

void ControllerClient::set_hello(schema::Hello hello) {
  const std::lock_guard lock(mutex_);
  hello_ = std::move(hello);
}

void ControllerClient::send_message(schema::HostMessage message) {
  const std::lock_guard lock(mutex_);
  if (!message.has_result()) {
    std::erase_if(unsent_messages_,
                  [&](const auto& unsent) { return unsent.kind_case() == message.kind_case(); });
  }
  unsent_messages_.push_back(std::move(message));
  condition_.notify_all();
}

void ControllerClient::close_stream() {
  const std::lock_guard lock(mutex_);
  if (context_ != nullptr) {
    context_->TryCancel();
  }
}

void ControllerClient::skip_backoff() {
  const std::lock_guard lock(mutex_);
  should_skip_backoff_ = true;
  condition_.notify_all();
}

void ControllerClient::run_attempts() {
  ::pthread_setname_np(::pthread_self(), "controller");
  std::minstd_rand generator(std::random_device{}());
  const size_t endpoint_count = config_.endpoints.size();
  std::chrono::milliseconds backoff = kMinBackoff;
  size_t failure_count = 0;
  for (size_t index = generator();; ++index) {
    const std::string& endpoint = config_.endpoints[index % endpoint_count];
    const auto start_time = std::chrono::steady_clock::now();
    callbacks_.on_closed(endpoint, run_stream(endpoint));

    std::unique_lock lock(mutex_);
    const bool was_stable = std::exchange(joined_stream_, nullptr) != nullptr &&
                            std::chrono::steady_clock::now() - start_time > kStableStreamDuration;
    if (was_stable) {
      backoff = kMinBackoff;
    }
    if (was_stable || ++failure_count == endpoint_count) {
      failure_count = 0;
      condition_.wait_for(
          lock, backoff * std::uniform_real_distribution(0.5, 1.0)(generator),
          [this] { return should_exit_ || std::exchange(should_skip_backoff_, false); });
      backoff = std::min(2 * backoff, kMaxBackoff);
    }
    if (should_exit_) {
      return;
    }
  }
}

// The TLS files are read for each attempt, so a renewed certificate needs no restart.
std::shared_ptr<grpc::Channel> ControllerClient::create_channel(const std::string& endpoint) const {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(config_.server_name);
  arguments.SetMaxReceiveMessageSize(kMaxMessageSize);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kPingInterval.count());
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS,
                   (links_.at(endpoint).timeout + kPingMargin).count());
  // Despite its name, this is the timeout for connecting.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kMaxLinkTimeout.count());
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  if (links_.at(endpoint).has_short_dns_timeout) {
    arguments.SetInt(GRPC_ARG_DNS_ARES_QUERY_TIMEOUT_MS, kShortDnsTimeout.count());
  }
  return grpc::CreateCustomChannel("dns:///" + endpoint,
                                   common::load_channel_credentials(config_.tls_files), arguments);
}

grpc::Status ControllerClient::run_stream(const std::string& endpoint) {
  Link& link = links_.try_emplace(endpoint, Link{kMinLinkTimeout}).first->second;
  link.collect_slow_channel();
  std::shared_ptr<grpc::Channel> channel;
  try {
    channel = create_channel(endpoint);
  } catch (const std::system_error& error) {
    return {grpc::StatusCode::UNAUTHENTICATED, error.what()};
  }
  const auto stub = schema::HostApi::NewStub(channel);
  grpc::ClientContext context;
  std::unique_lock lock(mutex_);
  if (should_exit_) {
    return grpc::Status::CANCELLED;
  }
  context_ = &context;
  has_timed_out_ = false;
  is_connected_ = false;
  const std::chrono::milliseconds timeout = link.timeout;
  std::thread writer([this, timeout] { run_writer(timeout); });
  lock.unlock();

  const auto start_time = std::chrono::steady_clock::now();
  const std::unique_ptr<Stream> stream = stub->Join(&context);
  const bool is_ready = channel->GetState(false) == GRPC_CHANNEL_READY;
  if (is_ready) {
    link = {.timeout = compute_link_timeout(start_time),
            .has_short_dns_timeout = link.has_short_dns_timeout};
  } else {
    link.has_short_dns_timeout = !link.has_short_dns_timeout;
  }
  // A channel's ping timeout is fixed, and this one would be slow to notice a hung replica.
  const bool needs_new_channel = timeout > 4 * link.timeout;
  schema::HostMessage hello;
  lock.lock();
  *hello.mutable_hello() = hello_;
  hello.mutable_hello()->set_max_silence_ms((link.timeout + kSilenceMargin).count());
  is_connected_ = is_ready;
  lock.unlock();
  if (needs_new_channel) {
    context.TryCancel();
  }
  schema::ControllerMessage message;
  const bool has_answered = stream->Write(hello) && stream->Read(&message);
  const bool is_refused = has_answered && !is_release_supported(message);
  if (is_refused) {
    context.TryCancel();
  } else if (has_answered) {
    lock.lock();
    joined_stream_ = stream.get();
    unsent_messages_.clear();
    lock.unlock();
    condition_.notify_all();
    callbacks_.on_joined(endpoint);
    do {
      callbacks_.on_message(std::exchange(message, {}));
    } while (stream->Read(&message));
  }

  lock.lock();
  context_ = nullptr;
  lock.unlock();
  condition_.notify_all();
  writer.join();
  grpc::Status status = stream->Finish();
  if (needs_new_channel) {
    return run_stream(endpoint);
  }
  if (is_refused) {
    return {grpc::StatusCode::UNIMPLEMENTED,
            "it runs release 0.2.0 or 0.3.0, or has changed nothing since; upgrade the controllers "
            "through 0.4.0 to " OVERLAY_VERSION " first"};
  }
  if (has_timed_out_) {
    status = {grpc::StatusCode::DEADLINE_EXCEEDED, "no answer in time"};
    // A long attempt at a hung replica would hide one that has recovered.
    link.timeout = is_ready ? std::min(2 * timeout, kMaxLinkTimeout) : kMinLinkTimeout;
    if (!is_ready && link.slow_channel == nullptr) {
      link.slow_channel = channel;
      link.slow_start_time = start_time;
    }
  }
  return status;
}

// Also enforces the timeouts, because the synchronous calls above have none.
void ControllerClient::run_writer(std::chrono::milliseconds link_timeout) {
  std::unique_lock lock(mutex_);
  const auto wait_for_answer = [&](std::chrono::milliseconds timeout) {
    return condition_.wait_for(lock, timeout,
                               [this] { return context_ == nullptr || joined_stream_ != nullptr; });
  };
  if (!wait_for_answer(link_timeout) &&
      (!is_connected_ || !wait_for_answer(link_timeout + kAnswerMargin))) {
    has_timed_out_ = true;
    context_->TryCancel();
    return;
  }
  Stream* stream = joined_stream_;
  while (true) {
    if (!condition_.wait_for(lock, kHeartbeatInterval,
                             [this] { return context_ == nullptr || !unsent_messages_.empty(); })) {
      unsent_messages_.emplace_back();
    }
    if (context_ == nullptr) {
      return;
    }
    const schema::HostMessage message = std::move(unsent_messages_.front());
    unsent_messages_.pop_front();
    lock.unlock();
    if (!stream->Write(message)) {
      return;
    }
    lock.lock();
  }
}

}  // namespace overlay::daemon
