// Finds the traffic that a change of owner would cut off. Each function returns one sentence for
// each problem.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "adopt/host_view.h"
#include "adopt/stock_host.h"

namespace overlay::adopt {

/// What the kernel forwards and overlayd would not.
std::vector<std::string> list_take_over_problems(const HostView& view,
                                                 std::span<const StockNetwork> networks);
/// What overlayd forwards and the kernel would not.
std::vector<std::string> list_hand_back_problems(const HostView& view,
                                                 std::span<const StockNetwork> networks);

}  // namespace overlay::adopt
