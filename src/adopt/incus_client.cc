#include "adopt/incus_client.h"

#include <fmt/format.h>
#include <poll.h>

#include <array>

#include "common/system_error.h"
#include "common/unix_socket.h"

namespace overlay::adopt {
namespace {

constexpr timeval kReceiveTimeout = {.tv_sec = 30, .tv_usec = 0};
/// The limit of Incus's own client for an event.
constexpr size_t kMaxMessageSize = 16 << 20;

// RFC 6455, section 5.2.
constexpr uint8_t kFinalFlag = 0x80;
constexpr uint8_t kMaskFlag = 0x80;
constexpr uint8_t kOpcodeMask = 0x0f;
constexpr uint8_t kCloseOpcode = 8;
constexpr uint8_t kPingOpcode = 9;
constexpr uint8_t kPongOpcode = 10;
constexpr uint8_t kLength16 = 126;
constexpr uint8_t kLength64 = 127;

void check_message_size(size_t byte_count) {
  if (byte_count > kMaxMessageSize) {
    throw std::runtime_error(
        fmt::format("a message has {} bytes, expected at most {}", byte_count, kMaxMessageSize));
  }
}

}  // namespace

void IncusConnection::Interrupter::operator()() const { shutdown(socket, SHUT_RDWR); }

IncusConnection::IncusConnection(const std::filesystem::path& socket_path,
                                 const std::stop_token& stop)
    : socket_(common::connect_unix(socket_path)), interrupter_(stop, Interrupter{socket_.get()}) {
  common::check_system_call(
      setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof kReceiveTimeout),
      "set a receive timeout");
}

void IncusConnection::send_bytes(std::string_view bytes) {
  common::check_system_call(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL),
                            "send a request");
}

bool IncusConnection::receive_bytes() {
  check_message_size(input_.size());
  std::array<char, 16384> buffer;
  const ssize_t byte_count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  // With a timeout, even the continuation of a stopped process interrupts the call.
  if (byte_count < 0 && errno == EINTR) {
    return true;
  }
  common::check_system_call(byte_count, "receive a response");
  input_.append(buffer.data(), byte_count);
  return byte_count != 0;
}

std::string IncusConnection::take_bytes(size_t byte_count) {
  while (input_.size() < byte_count) {
    if (!receive_bytes()) {
      throw std::runtime_error("the server has closed the connection");
    }
  }
  std::string bytes = input_.substr(0, byte_count);
  input_.erase(0, byte_count);
  return bytes;
}

std::string IncusConnection::take_header() {
  std::string header;
  while (!header.ends_with("\r\n\r\n")) {
    header += take_bytes(1);
    check_message_size(header.size());
  }
  return header;
}

nlohmann::json IncusConnection::get_resource(std::string_view url) {
  // With HTTP/1.0, the body is not chunked and ends with the connection.
  send_bytes(fmt::format("GET {} HTTP/1.0\r\nHost: incus\r\n\r\n", url));
  take_header();
  while (receive_bytes()) {
  }
  return nlohmann::json::parse(input_).value("metadata", nlohmann::json());
}

void IncusConnection::subscribe_to_events(std::string_view url) {
  // The key and the mask protect against HTTP proxies, of which a Unix socket has none.
  send_bytes(fmt::format(
      "GET {} HTTP/1.1\r\nHost: incus\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
      url));
  if (const std::string header = take_header(); !header.starts_with("HTTP/1.1 101")) {
    throw std::runtime_error(fmt::format("the response to GET {} is '{}', expected status 101", url,
                                         header.substr(0, header.find('\r'))));
  }
}

std::optional<nlohmann::json> IncusConnection::read_event(
    std::chrono::steady_clock::time_point deadline) {
  while (true) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    pollfd descriptor = {socket_.get(), POLLIN, 0};
    if (input_.empty() &&
        poll(&descriptor, 1, static_cast<int>(std::clamp<int64_t>(timeout.count(), 0, INT_MAX))) <=
            0) {
      return std::nullopt;
    }
    const std::string header = take_bytes(2);
    const auto flags = static_cast<uint8_t>(header[0]);
    size_t length = static_cast<uint8_t>(header[1]) & kLength64;
    if (length >= kLength16) {
      for (const char byte : take_bytes(std::exchange(length, 0) == kLength16 ? 2 : 8)) {
        length = length << 8 | static_cast<uint8_t>(byte);
      }
    }
    const std::string payload = take_bytes(length);
    const uint8_t opcode = flags & kOpcodeMask;
    if (opcode == kCloseOpcode) {
      throw std::runtime_error("the server has ended the event stream");
    }
    if (opcode == kPingOpcode) {
      send_bytes(std::string{static_cast<char>(kFinalFlag | kPongOpcode),
                             static_cast<char>(kMaskFlag | length), 0, 0, 0, 0} +
                 payload);
    } else if (opcode != kPongOpcode) {
      message_ += payload;
      check_message_size(message_.size());
      if ((flags & kFinalFlag) != 0) {
        return nlohmann::json::parse(std::exchange(message_, {}));
      }
    }
  }
}

}  // namespace overlay::adopt
