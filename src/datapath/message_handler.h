#pragma once

#include "datapath/uplink.h"
#include "wire/control_message.h"

namespace overlay::datapath {

class Peer;

/// Decides which worker handles a message type, and what is checked before.
enum class MessageRole : uint8_t {
  /// Handled by the worker that receives it. It can be a replay.
  kRequest,
  /// Handled by the worker that sent the request, and only if that was this incarnation.
  kReply,
  /// Handled by the worker with the index `message.worker`. It can be a replay.
  kNotice,
};

/// A component with message types of its own. See ControlHandler::register_handler().
class MessageHandler {
 public:
  virtual ~MessageHandler() = default;
  /// `message` is authentic and comes from `peer`. The frames that arrived before `packet` on its
  /// path are in their ports' queues. `message.reply_format` is in the build, and `message.format`
  /// may be unknown.
  virtual void on_message(Peer& peer, const InboundPacket& packet,
                          const wire::ControlMessage& message) = 0;
};

}  // namespace overlay::datapath
