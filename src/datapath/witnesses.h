#pragma once

#include "datapath/message_handler.h"
#include "datapath/tables.h"
#include "protocol/witness.h"

namespace overlay::datapath {

class ControlHandler;

/// Answers as a witness, and carries the messages of this host's own check.
class Witnesses final : private MessageHandler {
 public:
  Witnesses(Context& context, Transmitter& transmitter, Tables& tables, ControlHandler& control);

  /// `check` must outlive the engine's last call.
  void start_check(protocol::WitnessCheck& check) { check_ = &check; }
  protocol::Time get_deadline() const {
    return check_ != nullptr ? check_->get_deadline() : protocol::kNever;
  }
  void send_requests();
  void answer_legacy_request(const Peer& peer, const wire::ControlMessage& request);

 private:
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;

  Context& context_;
  Transmitter& transmitter_;
  Tables& tables_;
  protocol::WitnessCheck* check_ = nullptr;
};

}  // namespace overlay::datapath
