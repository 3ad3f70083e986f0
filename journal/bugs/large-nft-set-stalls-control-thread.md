# Large nft set stalls control thread

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** The host's firewall has an unchanged set of 400,000 addresses. A new port keeps `overlayd`'s control thread busy for 6 to 18 s, so the next guest's first frame is that late, and up to 151 of its frames are lost.

**Likely cause:** Overlay's own table update overflows its nftables notification socket, and `src/bridge/fast_path/filter_monitor.cc:45` then reads every set again (`src/io/firewall/nftables_reader.cc:193`). Confirmed with `strace` and `/proc/net/netlink`.

**Test:** `tests/regression/public_reports/large-nft-set-stalls-control-thread.py`.
