#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

/// Runs every checker and returns the report. Its `verdict` is "passed", "failed" or "void".
Json judge_run(const Plan& plan, History history, const Evidence& evidence);

/// The report as text for a terminal.
std::string format_report(const Json& report);

}  // namespace overlay::check
