#pragma once

#include <algorithm>

#include <gmock/gmock.h>

#include "harness/checker/checker.hpp"
#include "harness/scenario/parser.hpp"

namespace cedarline::harness {

/// Builds a valid history of 100 s and a 60 s drain, in which devices 0 to 3 are signed in as users
/// 0 to 3 with epoch 1. Tests add records in any order.
class HistoryFixture : public testing::Test {
 protected:
  static constexpr CallId call{1};

  HistoryFixture() {
    for (DeviceIndex device = 0; device < 4; ++device) {
      add_client(device);
    }
  }

  void add_record(Duration time, DeviceIndex device, const Record::Body& body) {
    records.push_back({time, device, body});
  }

  void add_client(DeviceIndex device, NatClass nat = NatClass::cone) {
    add_record(-10s, device, record::Started{device, StartCause::initial, nat, true});
    add_record(-9s, device, record::SignedIn{Epoch{1}});
  }

  /// The device stops 1 s before `time`, and starts and begins to resume at `time`.
  void add_restart(Duration time, DeviceIndex device) {
    add_record(time - 1s, device, record::Stopped{StopCause::restart});
    add_record(time, device, record::Started{device, StartCause::restart, NatClass::cone, true});
    add_record(time, device, record::AttemptStarted{overlay::AttemptKind::resume});
  }

  /// A new device on host 1 starts and sends `sign_in`, whose outcome comes 1 s later.
  void add_login(Duration time, DeviceIndex device, UserIndex user, const Record::Body& outcome,
                 ValueToken password = 0) {
    add_record(time, device,
               record::Started{.user = user, .cause = StartCause::second_device, .host = 1});
    add_record(time, device, record::CommandSent{.kind = CommandKind::sign_in, .value = password});
    add_record(time, device, record::AttemptStarted{overlay::AttemptKind::password_sign_in});
    add_record(time + 1s, device, outcome);
    record::CommandReplied reply;
    if (const auto* refusal = std::get_if<record::SignInRefused>(&outcome)) {
      reply = {0, refusal->error, refusal->retry_after_ms};
    }
    add_record(time + 1s, device, reply);
  }

  /// Device 10 replaces the session of user 1, and is acknowledged at 11 s.
  void add_takeover() { add_login(10s, 10, 1, record::SignedIn{Epoch{2}}); }

  /// The reply comes 1 s later.
  void add_command(Duration time, DeviceIndex device, const record::CommandSent& command,
                   std::optional<ErrorCode> error = {}) {
    add_record(time, device, command);
    add_record(time + 1s, device, record::CommandReplied{command.id, error});
  }

  void add_ring(Duration time, DeviceIndex caller, const record::CallDialed& dial,
                Duration delay = 100ms) {
    add_record(time, caller, dial);
    add_record(time + delay, dial.user, record::Ringing{dial.call});
    add_record(time + delay, caller, record::DialReplied{dial.call});
  }

  void add_refused_call(Duration time, DeviceIndex caller, const record::CallDialed& dial,
                        ErrorCode error = ErrorCode::unreachable) {
    add_record(time, caller, dial);
    add_record(time + 1s, caller, record::DialReplied{dial.call, error});
  }

  /// Device 0 dials device 1 a second before `time`, which is when it answers.
  void add_connected_call(Duration time, Duration caller_audio_delay = 100ms) {
    add_ring(time - 1s, 0, {call, 1, CallPurpose::traffic, true});
    add_record(time, 1, record::CallCommandSent{call, CommandKind::answer});
    add_record(time, 1, record::CallConnected{call});
    add_record(time, 0, record::CallConnected{call});
    add_record(time + 100ms, 1, record::AudioStarted{call});
    add_record(time + caller_audio_delay, 0, record::AudioStarted{call});
  }

  /// Hosts 0 and 1 can disagree by 100 ms.
  void use_two_hosts() {
    header.host_count = 2;
    header.merged_hosts = {{0, 0s, 50ms}, {1, 0s, 50ms}};
  }

  Scenario build_scenario() const {
    return parse_scenario("duration = '100s'\npopulation.online = 4", "test", overrides);
  }

  void copy_records(RecordSink& sink) const {
    std::vector<Record> sorted_records = records;
    std::ranges::stable_sort(sorted_records, {}, &Record::time);
    for (const Record& record : sorted_records) {
      sink.add_record(record);
    }
  }

  Findings check_history() const {
    const Scenario scenario = build_scenario();
    Checker checker(scenario, header);
    copy_records(checker);
    return checker.compute_findings();
  }

  PromiseResult get_promise(std::string_view id) const {
    const Findings findings = check_history();
    return *std::ranges::find(findings.promises, id, &PromiseResult::id);
  }

  void expect_violation(std::string_view id, const std::string& evidence) const {
    const PromiseResult result = get_promise(id);
    ASSERT_GE(result.violation_count, 1);
    EXPECT_THAT(result.examples[0].description, testing::HasSubstr(evidence));
    EXPECT_EQ(check_history().verdict, Verdict::fail);
  }

  void expect_pass() const {
    const Findings findings = check_history();
    EXPECT_THAT(findings.invalid_reasons, testing::IsEmpty());
    for (const PromiseResult& promise : findings.promises) {
      ASSERT_EQ(promise.violation_count, 0)
          << promise.id << ": " << promise.examples[0].description;
    }
    EXPECT_EQ(findings.verdict, Verdict::pass);
  }

  void expect_invalid(const std::string& reason) const {
    const Findings findings = check_history();
    EXPECT_EQ(findings.verdict, Verdict::invalid);
    EXPECT_THAT(findings.invalid_reasons, testing::Contains(testing::HasSubstr(reason)));
  }

  void expect_metric(const std::string& name, double value, std::uint64_t sample_count) const {
    EXPECT_THAT(check_history().metrics.at(name),
                testing::FieldsAre(testing::DoubleNear(value, 1e-9), sample_count))
        << name;
  }

  HistoryHeader header;
  std::vector<std::string> overrides;
  std::vector<Record> records{{170s, no_device, record::PhaseStarted{Phase::finished}},
                              {160s, no_device, record::PhaseStarted{Phase::read_back}},
                              {100s, no_device, record::PhaseStarted{Phase::drain}},
                              {0s, no_device, record::PhaseStarted{Phase::measurement}}};
};

}  // namespace cedarline::harness
