#include "tests/policy/enforcers.h"

#include <linux/bpf.h>
#include <linux/pkt_cls.h>
#include <sched.h>

#include "bridge/fast_path/policy_publisher.h"
#include "bridge/fast_path/receive_map_access.h"
#include "bridge/steering.h"
#include "datapath/policy/rule_enforcer.h"
#include "tests/datapath/test_fleet.h"

namespace overlay::testing {
namespace {

std::map<uint32_t, uint64_t> remove_vnis(const policy::RuleCounts& counts) {
  std::map<uint32_t, uint64_t> counts_by_id;
  for (const auto& [key, count] : counts) {
    counts_by_id[key.second] += count;
  }
  return counts_by_id;
}

/// Real engines, with each VM on its own host or all on one.
class EngineEnforcer final : public Enforcer {
 public:
  EngineEnforcer(schema::Stage stage, bool is_local) : fleet_(kVmCount, stage) {
    for (int vm = 0; vm < kVmCount; ++vm) {
      vms_.push_back(&fleet_.add_vm(is_local ? 0 : vm));
    }
  }

  void set_rules(const schema::Network& network, const TagsByVm& tags) override {
    fleet_.set_network(kVni, network);
    schema::TableUpdate update;
    for (int vm = 0; vm < kVmCount; ++vm) {
      schema::Vm& entry = *update.add_vms();
      entry.set_vni(kVni);
      entry.set_mac(vms_[vm]->mac);
      entry.set_host_address(get_address(vms_[vm]->host));
      entry.mutable_tags()->Add(tags[vm].begin(), tags[vm].end());
    }
    fleet_.apply_tables(update);
  }

  bool transfer_frame(int source, int destination, Buffer frame) override {
    wire::store_mac(frame.data(), get_mac(destination));
    wire::store_mac(&frame[6], get_mac(source));
    TestVm& receiver = *vms_[destination];
    const auto get_drop_count = [&] {
      return fleet_.get_counter(receiver.host, datapath::kDropPolicy);
    };
    const uint64_t drop_count = get_drop_count();
    fleet_.send_frame(*vms_[source], frame);
    for (const Time deadline = fleet_.now() + 1s; receiver.received_frames.empty() &&
                                                  get_drop_count() == drop_count &&
                                                  fleet_.now() < deadline;) {
      fleet_.advance(100us);
    }
    fleet_.sent_datagrams.clear();
    EXPECT_EQ(receiver.received_frames.size() + get_drop_count() - drop_count, 1);
    return !std::exchange(receiver.received_frames, {}).empty();
  }

  std::map<uint32_t, uint64_t> get_rule_counts() override {
    policy::RuleCounts counts;
    for (int host = 0; host < kVmCount; ++host) {
      fleet_.get_engine(host).get_rule_enforcer().add_rule_counts(counts);
    }
    return remove_vnis(counts);
  }

  std::vector<policy::DropEvent> take_drop_events() override {
    std::vector<policy::DropEvent> events;
    for (int host = 0; host < kVmCount; ++host) {
      fleet_.get_engine(host).get_rule_enforcer().take_drop_events(events);
    }
    return events;
  }

  wire::MacAddress get_mac(int vm) const override { return vms_[vm]->mac; }

 private:
  TestFleet fleet_;
  std::vector<TestVm*> vms_;
};

/// The classifier's programs under BPF_PROG_TEST_RUN, for which the loopback device takes the role
/// of each device in turn.
class ClassifierEnforcer final : public Enforcer {
 public:
  explicit ClassifierEnforcer(bool is_local) : is_local_(is_local) {
    blocks_.reserve_blocks(kVmCount + 1);
    for (int vm = 0; vm < kVmCount; ++vm) {
      steering_.get_slots()[get_slot(vm)] = {.mac = get_mac(vm),
                                             .end_generation = UINT32_MAX,
                                             .ifindex = kLoopbackIfindex,
                                             .tunnel_ifindex = kLoopbackIfindex,
                                             .location = bridge::kLocal,
                                             .is_confirmed = 1};
      steering_.record_device(kFirstPortIfindex + vm, get_port(vm));
      tables_[vm] = blocks_.allocate_block({kVni, get_mac(vm), 0});
    }
  }

  void set_rules(const schema::Network& network, const TagsByVm& tags) override {
    bridge::NetworkRules rules = {policy::Policy(network)};
    for (int vm = 0; vm < kVmCount; ++vm) {
      rules.vms.push_back({get_mac(vm), tags[vm], tables_[vm]});
      datapath::ReceiveSource source = {.key = {get_mac(vm), kVni},
                                        .tag_count = static_cast<uint32_t>(tags[vm].size())};
      std::ranges::copy(tags[vm], source.tags.begin());
      receive_maps_->sources->set_entry(source.key, source);
    }
    now_ += 1s;
    if (rules.policy.has_rules()) {
      publisher_.publish_network(kVni, rules, now_);
    } else {
      publisher_.remove_network(kVni, now_);
    }
    publisher_.reclaim_blocks(now_);
  }

  bool withdraw_rules() override {
    publisher_.withdraw_network(kVni, now_);
    return !is_local_;
  }

  bool transfer_frame(int source, int destination, Buffer frame) override {
    // The classifier's uplink_verdict.h: admitted, for port 0, and not on a lane.
    constexpr uint32_t kAdmittedPriority = 0x4f583e00;
    wire::store_mac(frame.data(), get_mac(destination));
    wire::store_mac(&frame[6], get_mac(source));
    EXPECT_EQ(run_program(steering_.get_ingress_program(), get_port(source), frame, {}),
              TC_ACT_UNSPEC);
    if (is_local_) {
      return run_program(steering_.get_egress_program(), get_port(destination), frame,
                         {.ingress_ifindex = kFirstPortIfindex + source}) == TC_ACT_UNSPEC;
    }
    datapath::ReceivePort& port = receive_maps_->tables->ports[0] = {
        .mac = get_mac(destination), .vni = kVni, .slot = get_slot(destination)};
    const bool is_delivered =
        run_program(steering_.get_ingress_program(), {.role = bridge::kRoleTunnel, .vni = kVni},
                    frame, {.priority = kAdmittedPriority}) == TC_ACT_UNSPEC;
    EXPECT_EQ(port.counts[datapath::kKernelReceivedVxlan], is_delivered ? 1 : 0);
    EXPECT_EQ(port.counts[datapath::kKernelDeniedVxlan], is_delivered ? 0 : 1);
    return is_delivered;
  }

  std::map<uint32_t, uint64_t> get_rule_counts() override {
    policy::RuleCounts counts;
    publisher_.add_rule_counts(counts);
    return remove_vnis(counts);
  }

  std::vector<policy::DropEvent> take_drop_events() override {
    std::vector<policy::DropEvent> events;
    publisher_.take_drop_events(events);
    return events;
  }

  wire::MacAddress get_mac(int vm) const override { return kSourceMac + vm; }

 private:
  static constexpr uint32_t kLoopbackIfindex = 1;
  static constexpr uint32_t kFirstPortIfindex = 1000;

  static uint16_t get_slot(int vm) { return bridge::kFirstGuestSlot + vm; }
  static bridge::SteeringDevice get_port(int vm) {
    return {.role = bridge::kRoleGuest, .slot = get_slot(vm), .vni = kVni};
  }

  int run_program(int program, const bridge::SteeringDevice& device, const Buffer& frame,
                  const __sk_buff& context) {
    steering_.record_device(kLoopbackIfindex, device);
    bpf_test_run_opts options = {.sz = sizeof options,
                                 .data_in = frame.data(),
                                 .data_size_in = static_cast<uint32_t>(frame.size()),
                                 .ctx_in = &context,
                                 .ctx_size_in = sizeof context};
    common::check_system_call(bpf_prog_test_run_opts(program, &options), "run the classifier");
    return static_cast<int>(options.retval);
  }

  const bool is_local_;
  const int unshare_result_ = common::check_system_call(unshare(CLONE_NEWNET), "unshare");
  bridge::Netlink netlink_;
  bridge::Steering steering_ =
      bridge::Steering::install_classifier(netlink_, {.hook_type = bridge::HookType::kClsact,
                                                      .host_address = get_address(0),
                                                      .owner = bridge::kOwnerDaemon});
  const std::shared_ptr<datapath::ReceiveMaps> receive_maps_ =
      bridge::open_receive_maps(steering_.get_ingress_program());
  bridge::PolicyBlocks blocks_{steering_.get_ingress_program()};
  bridge::PolicyPublisher publisher_{steering_.get_ingress_program(), blocks_};
  std::array<bridge::BlockId, kVmCount> tables_ = {};
  Time now_;
};

}  // namespace

std::unique_ptr<Enforcer> create_enforcer(Path path) {
  if (path >= Path::kClassifierTunnel) {
    return std::make_unique<ClassifierEnforcer>(path == Path::kClassifierLocal);
  }
  return std::make_unique<EngineEnforcer>(
      path == Path::kEngineVxlan ? schema::STAGE_LEGACY : schema::STAGE_SWITCHED,
      path == Path::kEngineLocal);
}

std::string get_path_name(const ::testing::TestParamInfo<Path>& info) {
  return std::array{"EngineVxlan", "EngineGeneve", "EngineLocal", "ClassifierTunnel",
                    "ClassifierLocal"}[static_cast<int>(info.param)];
}

}  // namespace overlay::testing
