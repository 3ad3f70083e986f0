#pragma once

#include "lab/rule/interval.h"

namespace overlay::check {

using rule::Interval;
using traffic::kMicrosecond;
using traffic::kMillisecond;
using traffic::kNever;
using traffic::kSecond;
using traffic::Nanoseconds;

}  // namespace overlay::check
