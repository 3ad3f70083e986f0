#include <iostream>

#include "common/program.h"
#include "lab/traffic/generator.h"

int main(int argc, char** argv) {
  using namespace overlay;
  CLI::App app("Acts as the guests of a lab run", "overlay-traffic");
  std::filesystem::path plan_file;
  traffic::GeneratorOptions options;
  app.add_option("--plan", plan_file, "The fleet and its traffic, in JSON")->required();
  app.add_option("--control", options.control_socket, "Unix socket for commands")->required();
  app.add_option("--result", options.result_file, "Output file for overlay-check")->required();
  app.add_option("--clock-offset-ns", options.clock_offset,
                 "Added to CLOCK_MONOTONIC to get reference time");
  app.add_option_function<uint32_t>(
         "--poll-interval-us",
         [&](uint32_t interval_us) { options.poll_interval = interval_us * traffic::kMicrosecond; },
         "Send and poll at most this often; 0 uses interrupts (default: 100 above 100,000 "
         "frames/s, else 0)")
      ->check(CLI::Range(0, 10000));
  app.add_flag("--hugepages", options.use_hugepages, "Back guest memory with 2 MiB pages");
  return common::run_program(app, argc, argv, [&] {
    common::raise_descriptor_limit();
    const traffic::Plan plan = traffic::load_plan(plan_file);
    traffic::Generator generator(plan, options);
    std::cout << "ready\n" << std::flush;
    generator.run_until_finished();
    return 0;
  });
}
