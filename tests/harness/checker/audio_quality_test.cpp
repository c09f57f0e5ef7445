#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

/// The seconds from 10 s to 20 s count, in two directions.
class AudioQuality : public HistoryFixture {
 protected:
  void add_metered_call() {
    add_record(9200ms, 1, record::CallConnected{call, true});
    add_record(9300ms, 0, record::CallConnected{call, true});
    add_record(21500ms, 0, record::CallCommandSent{call, CommandKind::hang_up});
  }

  void add_impaired_second(Duration start, DeviceIndex receiver) {
    add_record(start + 2010ms, receiver, record::AudioImpaired{call, 2010});
  }
};

TEST_F(AudioQuality, CountsEachDirectionUntilTheHangUp) {
  add_metered_call();
  add_impaired_second(10s, 0);
  add_impaired_second(19s, 1);
  add_impaired_second(20s, 1);
  expect_metric("audio_impaired_rate", 0.1, 20);
}

TEST_F(AudioQuality, LeavesOutTheSecondsAroundAnUnavailableEnd) {
  add_metered_call();
  add_record(13500ms, 0, record::FreezeChanged{true});
  add_record(16500ms, 0, record::FreezeChanged{false});
  add_impaired_second(13s, 1);
  add_impaired_second(16s, 1);
  add_impaired_second(17s, 1);
  expect_metric("audio_impaired_rate", 0.1, 10);
}

TEST_F(AudioQuality, ForcedSecondStillCounts) {
  add_metered_call();
  add_record(-10s, 0, record::LinkDescribed{.ip = 1, .uplink_kbps = 400});
  add_record(1s, 0, record::ImpairmentChanged{.cross_traffic_permille = 950});
  add_impaired_second(12s, 0);
  add_impaired_second(12s, 1);
  expect_metric("audio_impaired_rate", 0.1, 20);
  EXPECT_EQ(check_history().counters.at("audio_seconds_impaired_forced"), 1);
}

TEST_F(AudioQuality, UnmeteredCallGivesNoSample) {
  add_connected_call(5s);
  expect_metric("audio_impaired_rate", 0, 0);
}

}  // namespace
}  // namespace cedarline::harness
