// The REST API of the local Incus server. Every function blocks, and throws std::runtime_error or
// nlohmann::json::exception.
#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <stop_token>

#include "common/file_descriptor.h"

namespace overlay::adopt {

/// Serves one request.
class IncusConnection {
 public:
  /// A request on `stop` makes the other functions fail at once.
  IncusConnection(const std::filesystem::path& socket_path, const std::stop_token& stop);

  /// Returns the response's `metadata`, which is null after an error such as an unknown URL.
  nlohmann::json get_resource(std::string_view url);
  /// Makes this connection a WebSocket.
  void subscribe_to_events(std::string_view url);
  /// Returns nothing if no complete event has arrived by `deadline`.
  std::optional<nlohmann::json> read_event(std::chrono::steady_clock::time_point deadline);

 private:
  struct Interrupter {
    int socket;
    void operator()() const;
  };

  void send_bytes(std::string_view bytes);
  /// Appends to `input_`. Returns false at the end of the stream.
  bool receive_bytes();
  std::string take_bytes(size_t byte_count);
  /// Returns the status line and the header fields of the response.
  std::string take_header();

  common::FileDescriptor socket_;
  std::stop_callback<Interrupter> interrupter_;
  std::string input_;
  /// The fragments of the next event.
  std::string message_;
};

}  // namespace overlay::adopt
