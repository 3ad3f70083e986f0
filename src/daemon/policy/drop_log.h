// Logs a sample of the frames that the rules deny, and keeps the latest for `overlayctl rule
// drops`. It also keeps a network's samples and counts after its last local VM has left.
#pragma once

#include <deque>
#include <random>

#include "daemon/host_resources.h"

namespace overlay::daemon {

class DropLog {
 public:
  explicit DropLog(const HostResources& host) : host_(host) {}

  /// Call once a second, which limits the rate. The host must be live.
  void collect_frames();
  /// The host must be live.
  schema::RuleReport make_report(const schema::RuleCommand& command);

 private:
  struct Network {
    /// The latest revision at which the tables were seen to have it.
    uint64_t revision = 0;
    /// Oldest first.
    std::deque<schema::DeniedFrame> frames;
    /// Those that the workers and the classifier no longer have, by the rule's ID.
    std::map<uint32_t, uint64_t> retired_counts;
  };

  /// Also appends the retired networks' samples to `retired_events_`.
  void collect_retired_counts();
  /// Moves the networks that the tables lack to `former_networks_`.
  void follow_tables();
  /// The records that `command` asks for, oldest first, each with its VNI.
  std::vector<std::pair<uint32_t, const Network*>> select_networks(
      const schema::RuleCommand& command) const;

  const HostResources& host_;
  /// By VNI.
  std::map<uint32_t, Network> networks_;
  /// With their VNIs, oldest first.
  std::deque<std::pair<uint32_t, Network>> former_networks_;
  std::vector<policy::DropEvent> retired_events_;
  std::minstd_rand generator_{generate_incarnation()};
};

}  // namespace overlay::daemon
