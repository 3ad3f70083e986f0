#include "io/udp/share_filter.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "io/bpf/object.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"

OVERLAY_EMBED_FILE(share_filter_object, BPF_OBJECT_PATH);

namespace overlay::io::udp {
namespace {

/// Linux doubles it. The shares limit the queue first, unless a driver's buffers are several times
/// as large as the packets' costs.
constexpr int kSharedBufferSize = 256 << 20;

}  // namespace

ShareFilter::ShareFilter(const common::FileDescriptor& share_map)
    : account_(share_map.get(), 0, 2 * kMaxNetworkCost, /*weight=*/1),
      program_(
          bpf::Object(
              {share_filter_object_begin, share_filter_object_end},
              [&](const std::string&) { return common::duplicate_descriptor(share_map.get()); },
              "load the socket filter")
              .open_program("overlay_shares")) {}

std::optional<ShareFilter> ShareFilter::load_filter() {
  try {
    return ShareFilter(create_share_map(1));
  } catch (const std::system_error& error) {
    static std::once_flag warned;
    std::call_once(warned, [&] {
      spdlog::warn("one network's flood can fill the receive queue, whose filter needs CAP_BPF: {}",
                   error.what());
    });
    return std::nullopt;
  }
}

void ShareFilter::attach_to_socket(int socket) {
  account_.start_enforcing();
  account_.begin_handover();  // No successor accepts it: each attaches a filter of its own.
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_BPF, program_.get());
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, kSharedBufferSize);
}

}  // namespace overlay::io::udp
