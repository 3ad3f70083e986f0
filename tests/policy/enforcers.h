// One network with a few VMs, on each of the paths that apply its rules.
#pragma once

#include <gtest/gtest.h>

#include <memory>

#include "policy/drop_event.h"
#include "policy/rule_counts.h"
#include "schema/rule.h"
#include "tests/policy/flows.h"

namespace overlay::testing {

inline constexpr int kVmCount = 4;
using TagsByVm = std::array<std::vector<uint32_t>, kVmCount>;

class Enforcer {
 public:
  virtual ~Enforcer() = default;

  virtual void set_rules(const schema::Network& network, const TagsByVm& tags) = 0;
  /// As if the classifier's memory were exhausted. Returns false if the path does not depend on it.
  virtual bool withdraw_rules() { return false; }
  /// Gives `frame` the addresses of the two VMs, and sends it. Returns true if it is delivered.
  virtual bool transfer_frame(int source, int destination, Buffer frame) = 0;
  /// By the rule's ID.
  virtual std::map<uint32_t, uint64_t> get_rule_counts() = 0;
  virtual std::vector<policy::DropEvent> take_drop_events() = 0;
  virtual wire::MacAddress get_mac(int vm) const = 0;

  bool transfer_packet(const Flow& flow, const Shape& shape = {}) {
    return transfer_frame(flow.source, flow.destination, build_frame(flow, shape));
  }
};

enum class Path { kEngineVxlan, kEngineGeneve, kEngineLocal, kClassifierTunnel, kClassifierLocal };

std::unique_ptr<Enforcer> create_enforcer(Path path);

class PathTest : public ::testing::TestWithParam<Path> {
 protected:
  const std::unique_ptr<Enforcer> enforcer = create_enforcer(GetParam());
};

std::string get_path_name(const ::testing::TestParamInfo<Path>& info);

#define INSTANTIATE_FOR_ALL_PATHS(Suite)                                             \
  INSTANTIATE_TEST_SUITE_P(                                                          \
      , Suite,                                                                       \
      ::testing::Values(Path::kEngineVxlan, Path::kEngineGeneve, Path::kEngineLocal, \
                        Path::kClassifierTunnel, Path::kClassifierLocal),            \
      get_path_name)

}  // namespace overlay::testing
