// Runs a starting host's datapath::StartCheck on its sockets, as overlayd's control thread does.
#pragma once

#include <memory>

#include "datapath/membership/start_check.h"
#include "tests/simulation/sockets.h"

namespace overlay::simulation {

class Host;

class StartCheckDriver : public std::enable_shared_from_this<StartCheckDriver> {
 public:
  StartCheckDriver(World& world, Host& host, const datapath::StartCheck::Options& options,
                   std::span<const std::unique_ptr<Sockets>> sockets,
                   const schema::TableUpdate& snapshot);

  datapath::StartCheck& get_check() { return check_; }
  /// The formats whose sockets are bound.
  wire::FormatSet get_formats() const { return formats_; }
  void receive_packet(Packet packet);
  void wake();

 private:
  void run_at(Instant time);
  void poll_once();

  World& world_;
  Host& host_;
  std::span<const std::unique_ptr<Sockets>> sockets_;
  wire::FormatSet formats_;
  datapath::StartCheck check_;
  Instant next_poll_ = kEndOfTime;
};

}  // namespace overlay::simulation
