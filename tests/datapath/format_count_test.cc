// Handovers between releases that know different numbers of formats.
#include "protocol/engine_state.pb.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

template <typename Field>
void change_size(Field& field, int change) {
  if (change > 0) {
    field.Add();
  } else {
    field.RemoveLast();
  }
}

class FormatCount : public PairTest<STAGE_LEGACY> {
 protected:
  state::Engine export_state(int host, int format_count_change) {
    state::Engine saved;
    EXPECT_TRUE(saved.ParseFromString(fleet.get_engine(host).export_state()));
    change_size(*saved.mutable_last_sent(), format_count_change);
    change_size(*saved.mutable_responder()->mutable_last_granted(), format_count_change);
    for (state::Peer& peer : *saved.mutable_peers()) {
      change_size(*peer.mutable_session()->mutable_leases(), format_count_change);
      for (state::Inbound& inbound : *peer.mutable_inbound()) {
        change_size(*inbound.mutable_last_request_time(), format_count_change);
      }
    }
    return saved;
  }
};

TEST_F(FormatCount, AStateWithOneFormatMoreOrFewerLosesNothing) {
  for (const int change : {-1, 1}) {
    for (const int host : {0, 1}) {
      send_stream(10ms, 1ms);
      const state::Engine saved = export_state(host, change);
      fleet.restart_host(host);
      fleet.get_engine(host).import_state(saved.SerializeAsString());
    }
  }
  send_stream(10ms, 1ms);
  expect_all_delivered();
}

TEST_F(FormatCount, AnUnknownFormatThatIsStillOpenIsRefused) {
  state::Engine saved = export_state(0, 1);
  saved.set_open_formats(saved.open_formats() | 1U << wire::kFormatCount);
  fleet.restart_host(0);
  EXPECT_THROW(fleet.get_engine(0).import_state(saved.SerializeAsString()), std::runtime_error);
}

}  // namespace
}  // namespace overlay::testing
