#include "controller/membership/host_stream.h"

#include <fmt/format.h>

#include "controller/authentication.h"
#include "controller/identity.h"
#include "controller/restore/history.h"
#include "protocol/generation.h"
#include "wire/format.h"

namespace overlay::controller {
namespace {

constexpr uint32_t kApiVersion = 1;
constexpr size_t kMaxQueuedMessageCount = 4096;
constexpr size_t kMaxVersionLength = 100;

}  // namespace

std::string get_session_key(const schema::Hello& hello) {
  if (hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN) {
    return fmt::format("{}/{}", hello.host_name(), hello.incarnation());
  }
  return is_agent(hello) ? get_agent_key(hello.host_name()) : hello.host_name();
}

HostStream* HostStream::start(grpc::CallbackServerContext& context, HostStreamListener& listener) {
  const std::shared_ptr<HostStream> stream(new HostStream(context, listener));
  stream->self_ = stream;
  if (find_client_name(context, kHostUriPrefix) || find_client_name(context, kOperatorUriPrefix)) {
    stream->StartRead(&stream->incoming_);
  } else {
    stream->close({grpc::PERMISSION_DENIED, "the host API needs a host's certificate"});
  }
  return stream.get();
}

std::optional<schema::HostStatus> HostStream::take_status() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(status_, std::nullopt);
}

std::optional<TelemetrySummary> HostStream::take_telemetry() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(telemetry_, std::nullopt);
}

bool HostStream::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return close_status_.has_value();
}

void HostStream::send(schema::ControllerMessage message) {
  const std::scoped_lock lock(mutex_);
  if (close_status_) {
    return;
  }
  if (outgoing_.size() >= kMaxQueuedMessageCount) {
    return start_close({grpc::UNAVAILABLE, "the host does not read its updates"});
  }
  outgoing_.push_back(std::move(message));
  if (outgoing_.size() == 1) {
    StartWrite(&outgoing_.front());
  }
}

void HostStream::close(grpc::Status status) {
  const std::scoped_lock lock(mutex_);
  start_close(std::move(status));
}

void HostStream::start_close(grpc::Status status) {
  if (close_status_) {
    return;
  }
  close_status_ = std::move(status);
  if (outgoing_.empty()) {
    Finish(*close_status_);
  }
}

grpc::Status HostStream::check_message() const {
  if (incoming_.has_hello() == has_hello_) {
    return {grpc::INVALID_ARGUMENT, "the first message, and no other, must be a Hello"};
  }
  if (has_hello_) {
    return grpc::Status::OK;
  }
  const schema::Hello& hello = incoming_.hello();
  const std::optional<std::string> name = find_client_name(context_, kHostUriPrefix);
  if (!name && !is_agent(hello)) {
    return {grpc::PERMISSION_DENIED, "the host API needs a host's certificate"};
  }
  if (name && hello.host_name() != *name) {
    return {grpc::PERMISSION_DENIED,
            fmt::format("the certificate permits joining only as host '{}'", *name)};
  }
  if (hello.api_version() != kApiVersion) {
    return {grpc::UNIMPLEMENTED, fmt::format("api_version is {}; this controller supports {}",
                                             hello.api_version(), kApiVersion)};
  }
  if (hello.generation() > wire::kGeneration || hello.generation() + 1 < wire::kGeneration) {
    return {grpc::UNIMPLEMENTED,
            protocol::describe_generation_conflict(wire::kGeneration, hello.generation()) +
                "; upgrade the controllers first"};
  }
  if ((wire::convert_formats(hello.build_formats(), hello.generation()) == 0 && !is_agent(hello)) ||
      !schema::Stage_IsValid(hello.saved_assignment().stage()) ||
      std::max(hello.saved_assignment().epoch(), hello.table_revision()) > kMaxReportedCounter ||
      hello.software_version().size() > kMaxVersionLength) {
    return {grpc::INVALID_ARGUMENT,
            "build_formats, saved_assignment, table_revision or software_version is invalid"};
  }
  return grpc::Status::OK;
}

void HostStream::OnReadDone(bool is_ok) {
  ++received_count_;
  const grpc::Status status = is_ok ? check_message() : grpc::Status::CANCELLED;
  std::optional<TelemetrySummary> telemetry;
  if (!status.ok()) {
    close(status);
  } else if (incoming_.has_telemetry() && !is_agent(hello_)) {
    telemetry = summarize_telemetry(hello_, *incoming_.mutable_telemetry());
    incoming_.Clear();
  } else if (incoming_.has_hello()) {
    hello_ = std::move(*incoming_.mutable_hello());
    hello_.set_build_formats(wire::convert_formats(hello_.build_formats(), hello_.generation()));
    // An assignment without an equivalent comes from a stale disk, and says nothing.
    if (const auto saved = protocol::convert_assignment(hello_.saved_assignment());
        saved && hello_.has_saved_assignment()) {
      *hello_.mutable_saved_assignment() = *saved;
    } else {
      hello_.clear_saved_assignment();
    }
    has_hello_ = true;
    listener_.on_hello(self_);
  } else if (incoming_.has_table_query() && !is_agent(hello_)) {
    listener_.on_table_query(hello_.host_name(), incoming_.table_query());
  } else if (incoming_.has_port_report() && hello_.agent_mode() == schema::AGENT_MODE_CONTINUOUS) {
    listener_.on_port_report(self_, std::move(*incoming_.mutable_port_report()));
  } else if (incoming_.has_result()) {
    listener_.on_command_result(get_session_key(hello_), std::move(*incoming_.mutable_result()));
  }

  std::unique_lock lock(mutex_);
  const bool is_urgent = incoming_.has_status() || close_status_;
  if (status.ok() && incoming_.has_status()) {
    status_ = std::move(*incoming_.mutable_status());
  } else if (telemetry) {
    telemetry_ = std::move(telemetry);
  }
  const std::string session_key = get_session_key(hello_);
  HostStreamListener& listener = listener_;
  if (!close_status_) {
    StartRead(&incoming_);
  }
  lock.unlock();
  if (is_urgent) {
    listener.on_stream_changed(session_key);
  }
}

void HostStream::OnWriteDone(bool is_ok) {
  const std::scoped_lock lock(mutex_);
  outgoing_.pop_front();
  if (!is_ok || close_status_) {
    outgoing_.clear();
    close_status_ = close_status_.value_or(grpc::Status::CANCELLED);
    Finish(*close_status_);
  } else if (!outgoing_.empty()) {
    StartWrite(&outgoing_.front());
  }
}

void HostStream::OnDone() {
  // May destroy this object, on return.
  const std::shared_ptr<HostStream> self = std::move(self_);
}

}  // namespace overlay::controller
