#include "lab/check/checkers.h"

namespace overlay::check {

void check_format(const Accounting& accounting, Findings& findings) {
  report_missing_frames(accounting, Fate::kFormatMismatch, kFormatMismatch, findings);
}

}  // namespace overlay::check
