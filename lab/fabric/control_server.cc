#include "lab/fabric/control_server.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "common/system_error.h"
#include "common/unix_socket.h"

namespace overlay::fabric {
namespace {

constexpr size_t kMaxLineSize = 4 << 20;

std::string format_line(const nlohmann::json& object) {
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string format_error(std::string_view message) {
  return format_line({{"ok", false}, {"error", message}});
}

std::string execute_line(std::string_view line, Fabric& fabric) {
  try {
    nlohmann::json reply = fabric.execute_command(nlohmann::json::parse(line));
    reply.update({{"ok", true}, {"time_ns", get_time_ns()}});
    return format_line(reply);
  } catch (const nlohmann::json::exception& error) {
    return format_error(error.what());
  } catch (const std::invalid_argument& error) {
    return format_error(error.what());
  }
}

}  // namespace

ControlServer::ControlServer(std::filesystem::path path)
    : path_(std::move(path)),
      listener_(common::listen_unix(path_)),
      wakeup_(common::check_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

ControlServer::~ControlServer() { unlink(path_.c_str()); }

void ControlServer::serve_clients(Fabric& fabric, int signal_descriptor) {
  enum Index { kSignal, kListener, kWakeup, kFirstClient };
  while (!fabric.is_stopped()) {
    std::vector<pollfd> descriptors = {
        {signal_descriptor, POLLIN}, {listener_.get(), POLLIN}, {wakeup_.get(), POLLIN}};
    for (const Client& client : clients_) {
      const int16_t events = POLLIN | (client.output.empty() ? 0 : POLLOUT);
      descriptors.push_back({client.socket.get(), events});
    }
    common::check_system_call(common::retry_on_interrupt(
                                  [&] { return poll(descriptors.data(), descriptors.size(), -1); }),
                              "poll");
    eventfd_t wakeup_count = 0;
    eventfd_read(wakeup_.get(), &wakeup_count);
    std::unique_lock lock(events_mutex_);
    const std::string events = std::exchange(events_, {});
    lock.unlock();
    for (size_t index = kFirstClient; Client & client : clients_) {
      client.output += events;
      if ((descriptors[index++].revents & ~POLLOUT) != 0) {
        read_commands(client, fabric);
      }
      write_output(client);
    }
    clients_.remove_if([](const Client& client) { return !client.socket; });
    if (descriptors[kListener].revents != 0) {
      clients_.push_back({common::check_descriptor(
          accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK), "accept")});
    }
    if (descriptors[kSignal].revents != 0) {
      fabric.stop_forwarding();
    }
  }
}

void ControlServer::publish_event(const nlohmann::json& event) {
  const std::lock_guard lock(events_mutex_);
  events_ += format_line(event);
  eventfd_write(wakeup_.get(), 1);
}

void ControlServer::read_commands(Client& client, Fabric& fabric) {
  std::array<char, 65536> buffer;
  const ssize_t size = read(client.socket.get(), buffer.data(), buffer.size());
  if (size <= 0) {
    client.socket.reset();
    return;
  }
  client.input.append(buffer.data(), size);
  for (size_t end = 0; (end = client.input.find('\n')) != std::string::npos;) {
    const std::string_view line = std::string_view(client.input).substr(0, end);
    if (line.find_first_not_of(" \t\r") != std::string_view::npos) {
      client.output += execute_line(line, fabric);
    }
    client.input.erase(0, end + 1);
  }
  if (client.input.size() > kMaxLineSize) {
    client.output += format_error("a command is longer than 4 MiB");
    write_output(client);
    client.socket.reset();
  }
}

void ControlServer::write_output(Client& client) {
  if (client.socket && !client.output.empty()) {
    const ssize_t size =
        send(client.socket.get(), client.output.data(), client.output.size(), MSG_NOSIGNAL);
    client.output.erase(0, std::max<ssize_t>(size, 0));
  }
}

}  // namespace overlay::fabric
