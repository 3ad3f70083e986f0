#pragma once

#include "datapath/adopted/receive_maps.h"

namespace overlay::bridge {

/// Identifies the receive path's maps. Returns 0 for the classifier of release 0.4.0, which has
/// none.
uint32_t find_receive_map_id(int ingress_program);

/// Opens the receive path's maps of the classifier `ingress_program`. Throws std::runtime_error.
std::shared_ptr<datapath::ReceiveMaps> open_receive_maps(int ingress_program);
/// For a program of this build.
std::shared_ptr<datapath::ReceiptRings> map_receipt_rings(int ingress_program);

}  // namespace overlay::bridge
