// The transport of one host's Join call: authentication, an ordered send queue and the latest
// status. It knows nothing of the fleet.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "controller/telemetry_summary.h"
#include "schema/host_api.grpc.pb.h"

namespace overlay::controller {

class HostStream;

/// The key of the long-running agent of `host_name` among the sessions and in the presence. No host
/// has such a name.
inline std::string get_agent_key(const std::string& host_name) { return host_name + "/agent"; }
/// For overlayd, that is the host's name.
std::string get_session_key(const schema::Hello& hello);
inline bool is_agent(const schema::Hello& hello) {
  return hello.agent_mode() != schema::AGENT_MODE_NONE;
}

/// Called from gRPC's threads. No call may block.
class HostStreamListener {
 public:
  virtual ~HostStreamListener() = default;
  /// The host has proven that it is the one that its Hello names.
  virtual void on_hello(std::shared_ptr<HostStream> stream) = 0;
  /// The stream has a new status, or it has closed.
  virtual void on_stream_changed(const std::string& session_key) = 0;
  virtual void on_table_query(const std::string& host_name, uint64_t nonce) = 0;
  virtual void on_port_report(std::shared_ptr<HostStream> stream, schema::PortReport report) = 0;
  virtual void on_command_result(const std::string& host_name, schema::CommandResult result) = 0;
};

/// Thread-safe.
class HostStream : public grpc::ServerBidiReactor<schema::HostMessage, schema::ControllerMessage> {
 public:
  /// The stream keeps itself alive until gRPC has finished with it.
  static HostStream* start(grpc::CallbackServerContext& context, HostStreamListener& listener);

  /// Constant after on_hello().
  const schema::Hello& get_hello() const { return hello_; }
  /// Each returns what arrived last since the previous call.
  std::optional<schema::HostStatus> take_status();
  std::optional<TelemetrySummary> take_telemetry();
  bool is_closed() const;
  uint64_t get_received_count() const { return received_count_; }

  /// Closes the stream if the host has fallen too far behind; it then gets a new snapshot.
  void send(schema::ControllerMessage message);
  void close(grpc::Status status);

 private:
  HostStream(grpc::CallbackServerContext& context, HostStreamListener& listener)
      : context_(context), listener_(listener) {}

  void OnReadDone(bool is_ok) override;
  void OnWriteDone(bool is_ok) override;
  void OnDone() override;
  grpc::Status check_message() const;
  /// Requires the lock.
  void start_close(grpc::Status status);

  grpc::CallbackServerContext& context_;
  HostStreamListener& listener_;
  std::shared_ptr<HostStream> self_;
  schema::HostMessage incoming_;
  schema::Hello hello_;
  bool has_hello_ = false;
  std::atomic<uint64_t> received_count_ = 0;

  mutable std::mutex mutex_;
  std::optional<schema::HostStatus> status_;
  std::optional<TelemetrySummary> telemetry_;
  /// The front message is being written.
  std::deque<schema::ControllerMessage> outgoing_;
  /// Once set, Finish() has been called or follows the write in progress.
  std::optional<grpc::Status> close_status_;
};

class HostService : public schema::HostApi::CallbackService {
 public:
  explicit HostService(HostStreamListener& listener) : listener_(listener) {}

  grpc::ServerBidiReactor<schema::HostMessage, schema::ControllerMessage>* Join(
      grpc::CallbackServerContext* context) override {
    return HostStream::start(*context, listener_);
  }

 private:
  HostStreamListener& listener_;
};

}  // namespace overlay::controller
