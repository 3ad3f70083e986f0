#include "io/vhost/checkpoint.h"

#include <sys/socket.h>

#include <array>

#include "common/system_error.h"

namespace overlay::io::vhost {
namespace {

ssize_t peek_byte(int socket) {
  char byte = 0;
  return ::recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT);
}

}  // namespace

CheckpointState get_checkpoint_state(const ExportedDevice& checkpoint) {
  const ssize_t size = peek_byte(checkpoint.descriptors.back().get());
  if (size == 0) {
    return CheckpointState::kOrphaned;
  }
  return size < 0 && errno == EAGAIN ? CheckpointState::kInUse : CheckpointState::kObsolete;
}

CheckpointGuard::CheckpointGuard(ExportedDevice& checkpoint) {
  std::array<int, 2> sockets = {};
  common::check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                            "create a socket pair");
  socket_.reset(sockets[0]);
  checkpoint.descriptors.emplace_back(sockets[1]);
}

CheckpointGuard::~CheckpointGuard() { ::send(socket_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT); }

bool CheckpointGuard::is_kept() const { return peek_byte(socket_.get()) != 0; }

}  // namespace overlay::io::vhost
