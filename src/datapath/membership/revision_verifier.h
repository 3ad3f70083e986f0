#pragma once

#include <functional>

#include "datapath/message_handler.h"
#include "datapath/tables.h"
#include "protocol/membership/revision_check.h"

namespace overlay::datapath {

class ControlHandler;

/// Answers as a witness, and carries the messages of this host's own check.
class RevisionVerifier final : private MessageHandler {
 public:
  using RevisionConflictHandler =
      std::function<void(const protocol::WitnessCheck::RevisionConflict&)>;

  RevisionVerifier(const EngineTime& time, const EngineConfig& config, Tables& tables,
                   ControlHandler& control);

  /// `check` must outlive the engine's last call.
  void start_check(protocol::WitnessCheck& check) { check_ = &check; }
  /// Goes on asking on a live host. `on_objection` may be called repeatedly.
  void start_watch(const protocol::WitnessWatch& watch, RevisionConflictHandler on_objection);
  void stop_watch() { watch_.reset(); }
  /// False if `message` must be ignored, because its sender has not confirmed the tables.
  bool admit_message(Peer& peer, const wire::ControlMessage& message);

  protocol::Time get_deadline() const {
    return std::min({check_ != nullptr ? check_->get_deadline() : protocol::kNever,
                     watch_ ? watch_->get_deadline() : protocol::kNever,
                     revision_check_.get_deadline(), revision_check_.get_poll_deadline()});
  }
  protocol::RevisionCheck& get_revision_check() { return revision_check_; }
  void send_requests();

 private:
  void ask_witnesses(const std::set<wire::Ipv4Address>& addresses, std::optional<unsigned> attempt);
  void send_request(Peer& peer, unsigned attempt);
  std::vector<uint8_t> make_answer(wire::Ipv4Address requester, wire::Bytes request_payload) const;
  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;

  const EngineTime& time_;
  const EngineConfig& config_;
  Tables& tables_;
  protocol::WitnessCheck* check_ = nullptr;
  std::optional<protocol::WitnessWatch> watch_;
  RevisionConflictHandler on_objection_;
  protocol::RevisionCheck revision_check_;
};

}  // namespace overlay::datapath
