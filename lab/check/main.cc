#include <iostream>

#include "common/program.h"
#include "lab/check/report.h"
#include "lab/traffic/record_file.h"

namespace {
constexpr int kExitVoid = 3;
}

int main(int argc, char** argv) {
  using namespace overlay;
  CLI::App app("Judges a lab run against the promises P1 to P7", "overlay-check");
  std::filesystem::path plan_file;
  std::filesystem::path history_file;
  std::filesystem::path report_file;
  std::vector<std::filesystem::path> guest_files;
  std::vector<std::filesystem::path> wire_files;
  uint64_t fabric_overflow_count = 0;
  int64_t max_link_delay_us = 0;
  app.add_option("--plan", plan_file, "The plan that the generators read")->required();
  app.add_option("--history", history_file, "The runner's records, as JSON lines")->required();
  app.add_option("--report", report_file, "Output file for the report, in JSON");
  app.add_option("--guests", guest_files, "The result files of all generators")->required();
  app.add_option("--wire", wire_files, "The wire records of all fabric threads");
  app.add_option("--fabric-overflow", fabric_overflow_count, "Packets that overflowed the fabrics");
  app.add_option("--link-delay-us", max_link_delay_us, "The longest queueing between two machines");
  return common::run_program(app, argc, argv, [&] {
    const traffic::Plan plan = traffic::load_plan(plan_file);
    check::History history = check::parse_history(plan, common::read_file(history_file));
    check::Evidence evidence(plan);
    evidence.fabric_overflow_count = fabric_overflow_count;
    evidence.max_link_delay = max_link_delay_us * check::kMicrosecond;
    for (const auto& file : guest_files) {
      evidence.add_guest_record(traffic::read_record_file<traffic::records::GuestRecord>(file));
    }
    for (const auto& file : wire_files) {
      evidence.add_wire_record(traffic::read_record_file<check::records::WireRecord>(file));
    }
    const check::Json report = check::judge_run(plan, std::move(history), evidence);
    if (!report_file.empty()) {
      common::write_file_atomically(report_file, report.dump(2) + "\n", 0644,
                                    common::Durability::kPageCache);
    }
    std::cout << check::format_report(report);
    if (report["verdict"] == "void") {
      return kExitVoid;
    }
    return report["verdict"] == "passed" ? 0 : common::kExitFailure;
  });
}
