// Without CONFIG_NFT_BRIDGE_META, the rules of bridge_port_filter.h cannot match a port's bridge.
// While overlayd is down, the device keeper therefore lists each port by its bridge's name.
#pragma once

#include "io/link_table.h"
#include "io/table_backup.h"

namespace overlay::io {

/// Returns the commands that block the unattached ports of adopted bridges, and open the ports of
/// open bridges. There are none if the rules match the bridge themselves.
nftables::Batch make_port_set_update(const TableBackup& tables, const LinkTable& links);

}  // namespace overlay::io
