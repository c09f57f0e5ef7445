#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class CallContinuity : public HistoryFixture {
 protected:
  CallContinuity() {
    add_connected_call(-5s);
    add_record(-5s, 0, record::MediaPathChanged{call, 2});
  }

  void add_end(Duration time, DeviceIndex device, CallEndReason reason) {
    add_record(time, device, record::AudioSummary{call, 100, 60});
    add_record(time, device, record::CallEnded{call, reason});
  }
};

TEST_F(CallContinuity, EndIsADropUnlessAUserHungUp) {
  add_end(20s, 0, CallEndReason::remote_hung_up);
  expect_violation("call_continuity", "remote_hung_up at 20.000 s");
  expect_metric("dropped_calls", 1, 1);
  add_record(19s, 1, record::CallCommandSent{call, CommandKind::hang_up});
  expect_pass();
  expect_metric("dropped_calls", 0, 1);
}

TEST_F(CallContinuity, OnlyAnEarlierInterruptionOfAnEndExcusesTheDrop) {
  add_end(20s, 0, CallEndReason::connection_lost);
  for (const Record::Body& interruption : std::initializer_list<Record::Body>{
           record::Stopped{}, record::ShutdownRequested{}, record::FreezeChanged{true},
           record::ImpairmentChanged{.is_cut_off = true}}) {
    add_record(21s, 1, interruption);
    expect_metric("dropped_calls", 1, 1);
    records.back().time = 19s;
    expect_metric("dropped_calls", 0, 1);
    records.pop_back();
  }
  add_record(19s, 2, record::Stopped{});
  add_record(19s, 1, record::ImpairmentChanged{false, true, true});
  expect_metric("dropped_calls", 1, 1);
  add_takeover();
  expect_metric("dropped_calls", 0, 1);
}

TEST_F(CallContinuity, ConnectionBeforeTheAnswerBeyondTheClockBoundsInvalidatesTheRun) {
  constexpr CallId remote_call{2};
  use_two_hosts();
  add_record(-10s, 4, record::Started{.user = 4, .cause = StartCause::initial, .host = 1});
  add_record(-9s, 4, record::SignedIn{Epoch{1}});
  add_ring(10s, 3, {remote_call, 4, CallPurpose::traffic});
  add_record(12s, 3, record::AudioStarted{remote_call});
  add_record(12s, 4, record::AudioStarted{remote_call});
  add_record(11s, 3, record::CallConnected{remote_call});
  add_record(11100ms, 4, record::CallCommandSent{remote_call, CommandKind::answer});
  expect_pass();
  records.back().time = 11101ms;
  expect_invalid("clocks differ by at least 0.101 s");
}

TEST_F(CallContinuity, SilenceOverTenSecondsIsADrop) {
  add_record(30s, 0, record::AudioGap{call, 10'000});
  expect_pass();
  add_record(50s, 1, record::AudioGap{call, 10'001});
  expect_violation("call_continuity", "silent_for_10s");
}

TEST_F(CallContinuity, SilenceBeforeAHangUpIsStillADrop) {
  add_record(30s, 1, record::CallCommandSent{call, CommandKind::hang_up});
  add_record(31s, 0, record::AudioGap{call, 12'000});
  expect_violation("call_continuity", "silent_for_10s at 29.000 s");
}

TEST_F(CallContinuity, AudioGapCoversOnlyCallsWhosePathWasHit) {
  add_record(21s, 1, record::AudioGap{call, 400});
  add_record(20s, 3, record::Stopped{});
  expect_metric("audio_gap_p99", 0, 0);
  add_record(20s, 2, record::Stopped{});
  add_record(21s, 0, record::MediaPathChanged{call, no_device});
  expect_metric("audio_gap_p99", 0.4, 1);
}

TEST_F(CallContinuity, AudioGapExcludesSilenceAfterAnEndDied) {
  add_record(10s, 0, record::Rebound{});
  add_record(20s, 1, record::Stopped{});
  add_record(35s, 0, record::AudioGap{call, 15'000});
  add_end(35s, 0, CallEndReason::connection_lost);
  expect_metric("audio_gap_p99", 0.06, 1);
  expect_pass();
}

TEST_F(CallContinuity, MissingAudioSummaryMakesTheRunInvalid) {
  add_record(20s, 0, record::CallCommandSent{call, CommandKind::hang_up});
  add_record(20s, 0, record::CallEnded{call});
  expect_invalid("audio_summary");
}

}  // namespace
}  // namespace cedarline::harness
