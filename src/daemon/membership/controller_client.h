// Keeps one Join stream open to some controller replica, on threads of its own.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "daemon/config.h"
#include "schema/host_api.grpc.pb.h"

namespace overlay::daemon {

class ControllerClient {
 public:
  /// Called on the client's thread, in order.
  struct Callbacks {
    std::function<void(const std::string& endpoint)> on_joined;
    std::function<void(schema::ControllerMessage message)> on_message;
    /// Follows every attempt, whether or not it joined.
    std::function<void(const std::string& endpoint, const grpc::Status& status)> on_closed;
  };

  ControllerClient(const ControllerConfig& config, schema::Hello hello, Callbacks callbacks);
  ~ControllerClient();

  /// Sets the first message of later streams.
  void set_hello(schema::Hello hello);
  /// Never blocks. A status or telemetry replaces an unsent one, and a new stream drops all.
  void send_message(schema::HostMessage message);
  /// Ends the current stream, so that the next replica is tried.
  void close_stream();
  /// Ends the current or the next delay between two attempts.
  void skip_backoff();

 private:
  using Stream = grpc::ClientReaderWriter<schema::HostMessage, schema::ControllerMessage>;

  /// What the client's thread knows of the link to one replica.
  struct Link {
    std::chrono::milliseconds timeout;
    /// A channel whose handshake outlasted an attempt. It goes on beside the following attempts.
    std::shared_ptr<grpc::Channel> slow_channel;
    std::chrono::steady_clock::time_point slow_start_time;
    /// The resolver waits for DNS even if /etc/hosts has an IPv4 address, and returns that address
    /// only when the query times out. Attempts that fail therefore alternate a short query timeout
    /// with none, which a slow DNS server needs.
    bool has_short_dns_timeout = true;

    /// Takes `timeout` from `slow_channel` if its handshake has finished.
    void collect_slow_channel();
  };

  void run_attempts();
  grpc::Status run_stream(const std::string& endpoint);
  void run_writer(std::chrono::milliseconds link_timeout);
  std::shared_ptr<grpc::Channel> create_channel(const std::string& endpoint) const;

  const ControllerConfig& config_;
  const Callbacks callbacks_;
  /// By endpoint. Belongs to the client's thread.
  std::map<std::string, Link> links_;

  std::mutex mutex_;
  std::condition_variable condition_;
  schema::Hello hello_;
  std::deque<schema::HostMessage> unsent_messages_;
  /// Set during an attempt.
  grpc::ClientContext* context_ = nullptr;
  /// Set from the first answer of an attempt until the next attempt.
  Stream* joined_stream_ = nullptr;
  /// The attempt has finished its handshake.
  bool is_connected_ = false;
  bool has_timed_out_ = false;
  bool should_exit_ = false;
  bool should_skip_backoff_ = false;
  std::thread thread_;
};

}  // namespace overlay::daemon
