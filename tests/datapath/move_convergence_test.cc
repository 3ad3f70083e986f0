// Random sequences of live moves, cancellations, cold moves, removals and additions, while hosts
// lag behind the controller. They must leave no two VMs unable to talk, and no move unsettled.
#include <gtest/gtest.h>

#include <random>

#include "protocol/migration/move_steps.h"
#include "tests/datapath/test_fleet.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;
using protocol::MovePhase;

constexpr int kHostCount = 4;
constexpr int kVmCount = 3;
constexpr int kStepCount = 40;
constexpr unsigned kSeedCount = 150;
constexpr wire::MacAddress kFirstMac = 0x020000000100;
constexpr wire::MacAddress kBroadcast = 0xFFFFFFFFFFFF;

class EditSequence {
 public:
  explicit EditSequence(unsigned seed) : generator_(seed) {
    for (int vm = 0; vm < kVmCount; ++vm) {
      for (int host = 0; host < kHostCount; ++host) {
        ports_[vm][host] = &fleet_.add_vm(host, {}, kVni, kFirstMac + vm);
        set_running(*ports_[vm][host], false);
      }
      add_vm(vm, vm);
      start_guest(vm, vm);
    }
    for (int host = 0; host < kHostCount; ++host) {
      apply_snapshot(host);
    }
  }

  void run_steps() {
    for (int step = 0; step < kStepCount && !::testing::Test::HasFailure(); ++step) {
      take_step(draw(kVmCount), draw(kHostCount));
      if (draw(2) == 0) {
        send_frame(draw(kVmCount), draw(2) == 0 ? kBroadcast : kFirstMac + draw(kVmCount));
      }
      fleet_.advance(draw(4) == 0 ? 0ms : 20ms);
      if (draw(8) == 0) {
        expect_connectivity();
      }
    }
    is_lagging_ = {};
    update_hosts();
    // No traffic helps the moves to settle.
    for (int round = 0; round < 6; ++round) {
      fleet_.advance(1s);
      advance_moves();
    }
    for (const auto& [vm, entry] : entries_) {
      EXPECT_EQ(protocol::get_move_phase(entry), MovePhase::kSettled) << "vm " << vm;
    }
    expect_connectivity();
  }

  const std::string& get_trace() const { return trace_; }

 private:
  int draw(int count) { return static_cast<int>(generator_() % count); }
  uint64_t get_revision() const { return updates_.size(); }
  void log_step(const std::string& action, int vm, int host) {
    trace_ += action + " vm" + std::to_string(vm) + " h" + std::to_string(host) + " at revision " +
              std::to_string(get_revision()) + "\n";
  }

  void take_step(int vm, int host) {
    const int kind = draw(10);
    if (kind < 2) {
      is_lagging_[host] = !is_lagging_[host];
      log_step(is_lagging_[host] ? "lag" : "reconnect", vm, host);
    } else if (kind < 5) {
      advance_moves();
    } else if (!entries_.contains(vm)) {
      log_step("add", vm, host);
      add_vm(vm, host);
      start_guest(vm, host);
    } else if (kind < 8) {
      move_live(vm, host, /*is_cancelled=*/draw(4) == 0);
    } else if (kind == 8) {
      log_step("cold move", vm, host);
      set_running(get_port(vm), false);
      protocol::relocate_vm(entries_.at(vm), get_address(host), get_revision() + 1);
      publish_vm(vm);
      start_guest(vm, host);
    } else {
      remove_vm(vm, /*is_added_again=*/draw(2) == 0);
    }
    update_hosts();
  }

  void add_vm(int vm, int host) {
    schema::Vm& entry = entries_[vm];
    entry.set_vni(kVni);
    entry.set_mac(kFirstMac + vm);
    entry.set_host_address(get_address(host));
    entry.set_version(get_revision() + 1);
    publish_vm(vm);
  }

  /// The guest of a VM that is added again keeps running, even on a host that misses both changes.
  void remove_vm(int vm, bool is_added_again) {
    log_step(is_added_again ? "remove and add" : "remove", vm, guest_hosts_[vm]);
    entries_.erase(vm);
    schema::VmKey& key = *add_update().add_removed_vms();
    key.set_vni(kVni);
    key.set_mac(kFirstMac + vm);
    if (is_added_again) {
      add_vm(vm, guest_hosts_[vm]);
    } else {
      set_running(get_port(vm), false);
    }
  }

  /// The move is forced if the old host lags.
  void move_live(int vm, int host, bool is_cancelled) {
    schema::Vm& entry = entries_.at(vm);
    const MovePhase phase = protocol::get_move_phase(entry);
    if (phase == MovePhase::kArmed || phase == MovePhase::kArrived || host == guest_hosts_[vm]) {
      return;
    }
    log_step(is_cancelled ? "cancelled move" : "live move", vm, host);
    protocol::arm_move(entry, get_address(host), /*is_ordered=*/true, get_revision() + 1);
    publish_vm(vm);
    update_hosts();
    if (is_cancelled) {
      protocol::relocate_vm(entry, entry.host_address(), get_revision() + 1);
      publish_vm(vm);
    } else {
      set_running(get_port(vm), false);
      start_guest(vm, host);
    }
  }

  void advance_moves() {
    for (auto& [vm, entry] : entries_) {
      const int host = guest_hosts_[vm];
      protocol::MoveEvidence evidence = {
          .is_saved_everywhere = std::ranges::min(applied_revisions_) == get_revision()};
      for (const schema::MoveReport& report : fleet_.get_engine(host).get_move_reports()) {
        if (report.vm().mac() == entry.mac() && applied_revisions_[host] == get_revision()) {
          evidence.progress = report.progress();
        }
      }
      if (const auto step = protocol::advance_move(entry, evidence)) {
        log_step(std::string(*step), vm, host);
        publish_vm(vm);
        update_hosts();
      }
    }
  }

  schema::TableUpdate& add_update() {
    schema::TableUpdate& update = updates_.emplace_back();
    update.set_revision(get_revision());
    return update;
  }

  void publish_vm(int vm) { *add_update().add_vms() = entries_.at(vm); }

  void apply_snapshot(int host) {
    schema::TableUpdate snapshot;
    snapshot.set_revision(applied_revisions_[host] = get_revision());
    snapshot.set_is_snapshot(true);
    snapshot.add_networks()->set_vni(kVni);
    for (int member = 0; member < kHostCount; ++member) {
      snapshot.add_hosts()->set_address(get_address(member));
    }
    for (const auto& [vm, entry] : entries_) {
      *snapshot.add_vms() = entry;
    }
    for (int vm = 0; vm < kVmCount; ++vm) {
      is_listed_[host][vm] = entries_.contains(vm);
    }
    fleet_.get_engine(host).apply_tables(snapshot);
  }

  void update_host(int host) {
    if (applied_revisions_[host] != get_revision() && draw(3) == 0) {
      apply_snapshot(host);
    }
    while (applied_revisions_[host] != get_revision()) {
      const schema::TableUpdate& update = updates_[applied_revisions_[host]++];
      const bool is_removal = update.vms().empty();
      is_listed_[host][(is_removal ? update.removed_vms(0).mac() : update.vms(0).mac()) -
                       kFirstMac] = !is_removal;
      fleet_.get_engine(host).apply_tables(update);
      fleet_.advance(draw(2) * 1ms);
    }
  }

  void update_hosts() {
    const int first_host = draw(kHostCount);
    for (int offset = 0; offset < kHostCount; ++offset) {
      if (const int host = (first_host + offset) % kHostCount; !is_lagging_[host]) {
        update_host(host);
      }
    }
  }

  TestVm& get_port(int vm) { return *ports_[vm][guest_hosts_[vm]]; }

  void set_running(TestVm& port, bool is_running) {
    port.guest_state = is_running ? GuestState::kAttached : GuestState::kDetached;
    port.is_stalled = !is_running;
    fleet_.get_engine(port.host).update_guest_state(port.port_id);
  }

  /// The operator waits for the guest's host, which applies the change after the others.
  void start_guest(int vm, int host) {
    update_hosts();
    update_host(host);
    guest_hosts_[vm] = host;
    set_running(get_port(vm), true);
  }

  Buffer send_frame(int vm, wire::MacAddress destination) {
    Buffer frame = get_port(vm).make_frame(destination, 100, ++frame_count_);
    if (entries_.contains(vm)) {
      fleet_.send_frame(get_port(vm), frame);
    }
    return frame;
  }

  /// Two hosts need no controller if each lists both VMs, and one of them has the newest tables.
  void expect_connectivity() {
    std::vector<std::pair<int, int>> pairs;
    for (const auto& [source, source_entry] : entries_) {
      for (const auto& [destination, destination_entry] : entries_) {
        const int host = guest_hosts_[source];
        const int other_host = guest_hosts_[destination];
        if (source != destination && is_listed_[host][destination] &&
            is_listed_[other_host][source] &&
            std::max(applied_revisions_[host], applied_revisions_[other_host]) == get_revision()) {
          pairs.emplace_back(source, destination);
        }
      }
    }
    // A refused frame repairs its route. The rounds outlast the timeout of a move.
    for (int round = 0; round < 5; ++round, fleet_.advance(1s)) {
      for (const auto& [source, destination] : pairs) {
        send_frame(source, kFirstMac + destination);
      }
    }
    for (const auto& [source, destination] : pairs) {
      get_port(destination).received_frames.clear();
      std::vector<Buffer> expected;
      for (const wire::MacAddress mac : {kFirstMac + destination, kBroadcast}) {
        expected.push_back(send_frame(source, mac));
        fleet_.advance(50ms);
      }
      EXPECT_TRUE(get_port(destination).received_frames == expected)
          << get_port(destination).received_frames.size() << " frames from vm" << source << " to vm"
          << destination;
    }
    fleet_.sent_datagrams.clear();
  }

  std::mt19937 generator_;
  TestFleet fleet_{kHostCount, schema::STAGE_SWITCHED};
  /// By VM and host. A port is idle while the tables do not place its VM there.
  std::array<std::array<TestVm*, kHostCount>, kVmCount> ports_ = {};
  std::array<int, kVmCount> guest_hosts_ = {};
  /// The controller's inventory, and its updates by revision - 1.
  std::map<int, schema::Vm> entries_;
  std::vector<schema::TableUpdate> updates_;
  /// By host.
  std::array<uint64_t, kHostCount> applied_revisions_ = {};
  std::array<bool, kHostCount> is_lagging_ = {};
  std::array<std::array<bool, kVmCount>, kHostCount> is_listed_ = {};
  uint8_t frame_count_ = 0;
  std::string trace_;
};

void run_sequence(unsigned seed) {
  EditSequence sequence(seed);
  sequence.run_steps();
  EXPECT_FALSE(::testing::Test::HasFailure()) << "seed " << seed << ":\n" << sequence.get_trace();
}

TEST(MoveConvergenceTest, AnAddedVmLearnsOfAMoveFromAnOldHostThatDoesNotListIt) {
  run_sequence(17904);
}

TEST(MoveConvergenceTest, AReceiverLearnsOfAColdMoveToTheArmedHost) { run_sequence(10831); }

TEST(MoveConvergenceTest, NoSequenceOfEditsLeavesTwoVmsUnableToTalk) {
  // --gtest_random_seed selects further sequences.
  const unsigned first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  for (unsigned seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    run_sequence(seed);
  }
}

}  // namespace
}  // namespace overlay::testing
