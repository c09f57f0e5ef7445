#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

/// Devices 0 and 1 are attached to device 2, and the session of device 1 is replaced at 11 s.
class TakeoverDeadline : public HistoryFixture {
 protected:
  TakeoverDeadline() {
    add_record(-8s, 2, record::RoleChanged{Role::supernode});
    add_record(-7s, 0, record::PrimaryChanged{2});
    add_record(-7s, 1, record::PrimaryChanged{2});
    add_takeover();
  }

  void add_cut_off(DeviceIndex device, Duration start_time, Duration end_time) {
    add_record(start_time, device, record::ImpairmentChanged{.is_cut_off = true});
    add_record(end_time, device, record::ImpairmentChanged{});
  }
};

TEST_F(TakeoverDeadline, ReplacedDeviceMustEndItsSessionWithinFiveSeconds) {
  add_record(15'900ms, 1, record::Superseded{});
  expect_pass();
  records.back().time = 16'100ms;
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, PartyMustEndTheCallOfADeviceThatIsCutOff) {
  add_connected_call(5s);
  add_cut_off(1, 9s, 169s);
  add_record(15s, 0, record::AudioSummary{call});
  add_record(15'900ms, 0, record::CallEnded{call, CallEndReason::superseded});
  expect_pass();
  records.back().time = 16'100ms;
  expect_violation("single_session", "call 1 still continues");
}

TEST_F(TakeoverDeadline, DeviceMustLearnAfterItsSupernodeIsReconnected) {
  add_cut_off(2, 12s, 20s);
  expect_violation("single_session", "its session still continues");
  add_record(24'900ms, 1, record::Superseded{});
  expect_pass();
  records.back().time = 25'100ms;
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, DirectoryFaultExtendsOnlyTheDeadlineOfAReturningDevice) {
  add_record(12s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::pause, true});
  add_record(45s, 1, record::Superseded{});
  expect_violation("single_session", "its session still continues");
  add_cut_off(1, 9s, 20s);
  expect_pass();
}

TEST_F(TakeoverDeadline, LastingFaultOfAMinorityExtendsNoDeadline) {
  add_record(-25s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::pause, true});
  add_cut_off(1, 9s, 20s);
  add_record(26s, 1, record::Superseded{});
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, CutFromTheDirectoryThatEndedBeforeTheTakeoverExtendsNoDeadline) {
  for (const DeviceIndex device : {1, 2}) {
    add_record(1s, device, record::ImpairmentChanged{.is_cut_off_from_directory = true});
    add_record(5s, device, record::ImpairmentChanged{});
  }
  add_record(12s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::pause, true});
  add_record(39s, 1, record::Superseded{});
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, PrimaryThatIsCutOffFromTheDirectoryIsNoExcuse) {
  add_record(4s, 0, record::RoleChanged{Role::supernode});
  add_record(5s, 2, record::ImpairmentChanged{.is_cut_off_from_directory = true});
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, DeviceThatIsCutOffWithItsPrimaryMustLearnThroughAnEstablishedSupernode) {
  add_record(5s, 1, record::ImpairmentChanged{.is_cut_off_from_directory = true});
  add_record(5s, 2, record::ImpairmentChanged{.is_cut_off_from_directory = true});
  expect_pass();
  add_record(4s, 0, record::RoleChanged{Role::supernode});
  add_record(38'900ms, 1, record::Superseded{});
  expect_pass();
  records.back().time = 39'100ms;
  expect_violation("single_session", "its session still continues");
}

TEST_F(TakeoverDeadline, DeviceMustLearnWithinFiveSecondsOfRegainingTheDirectory) {
  add_record(5s, 1, record::ImpairmentChanged{.is_cut_off_from_directory = true});
  add_record(5s, 2, record::ImpairmentChanged{.is_cut_off_from_directory = true});
  add_record(20s, 1, record::ImpairmentChanged{});
  add_record(24'900ms, 1, record::Superseded{});
  expect_pass();
  records.back().time = 25'100ms;
  expect_violation("single_session", "its session still continues");
}

}  // namespace
}  // namespace cedarline::harness
