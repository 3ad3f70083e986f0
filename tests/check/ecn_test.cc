#include "tests/check/simulated_run.h"

namespace overlay::check {
namespace {

using enum wire::Ecn;
using traffic::kEcnNames;
/// Empty for a frame that does not arrive.
using Arrival = std::optional<wire::Ecn>;

constexpr wire::Ecn kCe = kCongestionExperienced;
constexpr std::array kCodepoints = {kNotEct, kEct0, kEct1, kCe};
constexpr std::array<Arrival, 5> kArrivals = {kNotEct, kEct0, kEct1, kCe, std::nullopt};
/// Figure 4 of RFC 6040: rows are inner codepoints and columns outer ones, as in kCodepoints.
constexpr std::array<std::array<Arrival, 4>, 4> kDecapsulation = {{
    {kNotEct, kNotEct, kNotEct, std::nullopt},
    {kEct0, kEct0, kEct1, kCe},
    {kEct1, kEct1, kEct1, kCe},
    {kCe, kCe, kCe, kCe},
}};

class EcnPromise : public SimulatedRun {
 protected:
  /// Frame 500, at 5 s, crosses with `outer` and arrives with `arrival`.
  Counts judge_frame(wire::Ecn inner, wire::Ecn outer, Arrival arrival) {
    get_stream()["ecn"] = kEcnNames[inner];
    return judge([&](Frame& frame) {
      if (frame.sequence == 500) {
        frame.outer_ecn = outer;
        frame.arrival_ecn = arrival;
        frame.delivery_count = arrival.has_value();
      }
    });
  }

  const Counts one_violation_ = {{"wrong_ecn", 1}};
};

TEST_F(EcnPromise, OnlyTheResultInTheDecapsulationTablePasses) {
  for (const wire::Ecn ecn : kCodepoints) {
    add_interval("ecn_marking", 4, 6, {{"ecn", kEcnNames[ecn]}});
  }
  for (size_t row = 0; row < kCodepoints.size(); ++row) {
    get_stream()["kind"] = row % 2 == 0 ? "ipv4" : "ipv6";
    for (size_t column = 0; column < kCodepoints.size(); ++column) {
      for (const Arrival& arrival : kArrivals) {
        EXPECT_EQ(judge_frame(kCodepoints[row], kCodepoints[column], arrival).empty(),
                  arrival == kDecapsulation[row][column])
            << "row " << row << ", column " << column << ": " << format_report(report_);
      }
    }
  }
}

TEST_F(EcnPromise, OuterFieldIsACopyUnlessTheFabricMarkedThatPairThen) {
  EXPECT_EQ(judge_frame(kEct0, kNotEct, kEct0), one_violation_);
  EXPECT_EQ(judge_frame(kNotEct, kCe, std::nullopt), one_violation_);
  add_interval("ecn_marking", 1, 4.99, {{"ecn", "ce"}});
  add_interval("ecn_marking", 4, 6, {{"ecn", "ect1"}});
  add_interval("ecn_marking", 4, 6, {{"ecn", "ce"}, {"sources", {"h2"}}});
  EXPECT_EQ(judge_frame(kEct0, kCe, kCe), one_violation_);
  add_interval("ecn_marking", 4.995, 5.005, {{"ecn", "ce"}});
  EXPECT_EQ(judge_frame(kEct0, kCe, kCe), Counts());
  EXPECT_EQ(report_["ecn_changes"], 1);
}

TEST_F(EcnPromise, OnlyAnUnmanagedHostMayResetCeOnTheOutside) {
  EXPECT_EQ(judge_frame(kCe, kEct0, kCe), one_violation_);
  add_record("host_live", -1, {{"host", "h0"}, {"build", "stock"}});
  EXPECT_EQ(judge_frame(kCe, kEct0, kCe), Counts());
}

}  // namespace
}  // namespace overlay::check
