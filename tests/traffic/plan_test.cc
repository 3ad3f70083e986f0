#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "tests/traffic/two_vm_plan.h"

namespace overlay::traffic {
namespace {

TEST(Plan, BackgroundHasTheRequestedRateFlowsSkewAndSizes) {
  Json document = make_two_vm_document();
  document["background"] = Json::parse(R"({"fps": 200000, "burst": 8, "flows_per_host": 5000,
      "sizes": [{"size": 64, "weight": 3}, {"size": 1400, "weight": 1}]})");
  const Plan plan = parse_plan(document);
  std::set<std::pair<uint32_t, uint32_t>> flows;
  std::vector<uint32_t> frame_counts;
  double large_frame_count = 0;
  for (const uint32_t index : plan.vms[0].channels) {
    const Channel& channel = plan.channels[index];
    frame_counts.push_back(channel.find_sequence_at(2 * kSecond));
    for (uint32_t sequence = 0; sequence < frame_counts.back(); ++sequence) {
      flows.emplace(index, channel.get_shape(sequence).flow);
      large_frame_count += channel.get_shape(sequence).size == 1400;
      ASSERT_LE(channel.get_due_time(sequence), channel.get_due_time(sequence + 1));
    }
  }
  EXPECT_NEAR(std::reduce(frame_counts.begin(), frame_counts.end()), 200000, 300);
  EXPECT_NEAR(flows.size(), 5000, 50);
  EXPECT_NEAR(large_frame_count, 50000, 1000);
  EXPECT_GT(std::ranges::max(frame_counts), 25 * std::ranges::min(frame_counts));
}

TEST(Plan, SeedChangesTheDigest) {
  Json document = make_two_vm_document();
  document["background"] = {{"fps", 100}};
  const uint64_t digest = parse_plan(document).digest;
  EXPECT_EQ(parse_plan(document).digest, digest);
  document["seed"] = 2;
  EXPECT_NE(parse_plan(document).digest, digest);
}

TEST(Plan, InvalidInputNamesTheCause) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"({"version": 2})", "version is 2"},
      {R"({"hots": []})", "unknown key 'hots'"},
      {R"({"background": {"fps": -1}})", "fps is -1"},
      {R"({"background": {"fps": 1, "kinds": {"ipx": 1}}})", "kind is 'ipx'"},
      {R"({"background": {"fps": 1, "sizes": [{"size": 9217}]}})", "frame size is 9217"},
      {R"({"streams": [{"name": "s", "source": "z", "fps": 1}]})", "VM \"z\" is not in the plan"},
      {R"({"networks": [{"name": "n0", "vni": 1}, {"name": "n0", "vni": 2}]})", "defined twice"},
  };
  for (const auto& [patch, message] : cases) {
    Json document = make_two_vm_document();
    document.merge_patch(Json::parse(patch));
    EXPECT_THAT([&] { parse_plan(document); },
                testing::ThrowsMessage<common::InputError>(testing::HasSubstr(message)));
  }
}

}  // namespace
}  // namespace overlay::traffic
