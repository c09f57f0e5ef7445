#include "client/call_recorder.hpp"

#include <gmock/gmock.h>

#include "api/replies.hpp"
#include "client/json_protocol.hpp"

namespace cedarline::client {
namespace {

using ::testing::HasSubstr;

constexpr CallId call_id{7};
constexpr TimePoint start_time{100s};

struct CallRecorderTest : ::testing::Test {
  void add_progress(Duration time, std::string_view step) {
    recorder.handle_step(start_time + time, call_id, step);
  }

  void finish_dial(Duration time, Reply reply, CallId id = call_id) {
    reply.call_id = reply.call_id == CallId{} ? id : reply.call_id;
    recorder.handle_dial_reply(start_time + time,
                               {.kind = CommandKind::call, .user = " Bob", .call_id = id},
                               start_time, reply, {"ann", 1h});
  }

  static Event make_event(EventKind kind, Duration time) {
    return {.kind = kind, .time = (start_time + time).time_since_epoch(), .call_id = call_id};
  }

  Reply get_report(CallId id = call_id) const { return recorder.get_report(id, {.user = "ann"}); }
  std::string format_report() const {
    return format_json_reply("1", CommandKind::get_call_report, get_report());
  }

  CallRecorder recorder;
};

TEST_F(CallRecorderTest, ReportHasTheStepsThePathsAndTheQuality) {
  add_progress(1ms, "invited");
  finish_dial(90ms, {});
  recorder.handle_event(make_event(EventKind::call_connected, 2s));
  for (const overlay::AddressList& relays :
       {overlay::AddressList{{1, 5}}, overlay::AddressList{{1, 5}, {2, 5}}}) {
    recorder.handle_trace(start_time + 2s, overlay::MediaPathChanged{call_id, false, relays});
  }
  recorder.handle_audio(start_time + 2020ms, call_id);
  recorder.handle_audio(start_time + 2040ms, call_id);
  recorder.handle_trace(start_time + 3s, overlay::MediaPathChanged{call_id, true});
  recorder.handle_final_quality(call_id, {0.25, 1500us});
  recorder.handle_event(make_event(EventKind::call_ended, 9s));
  EXPECT_EQ(format_report(),
            R"({"id":1,"ok":true,"call_id":7,"user":"bob","direction":"outgoing",)"
            R"("time":"1970-01-01T01:01:40Z","failure":null,"cause":null,"end_reason":"hung_up",)"
            R"("steps":[{"name":"dialled","time_ms":0},{"name":"invited","time_ms":1},)"
            R"({"name":"ringing","time_ms":90},{"name":"connected","time_ms":2000},)"
            R"({"name":"audio_received","time_ms":2020},{"name":"ended","time_ms":9000}],)"
            R"("paths":[{"type":"relay","relay":"0.0.0.1:5","time_ms":2000},)"
            R"({"type":"direct","relay":null,"time_ms":3000}],)"
            R"("loss_rate":0.25,"round_trip_ms":1.5})");
  EXPECT_THAT(api::format_text_reply(CommandKind::get_call_report, get_report()),
              HasSubstr("2000 ms: relay 0.0.0.1:5\nPath from 3000 ms: direct\nAudio: 25.0% loss"));
}

TEST_F(CallRecorderTest, BlockedCallHasTheReportOfAnOfflineCallee) {
  add_progress(1ms, "invited");
  finish_dial(command_timeout + 3ms,
              {.error = Error{ErrorCode::unreachable, "a", 1s, CallFailureCause::callee_offline}});
  const std::string offline_report = format_report();
  EXPECT_THAT(offline_report, HasSubstr(R"("failure":"unreachable","cause":"callee_offline")"));
  recorder.erase_reports();
  add_progress(1ms, "invited");
  add_progress(40ms, "callee_replied");
  EXPECT_TRUE(get_report().error);
  finish_dial(60ms,
              {.error = Error{ErrorCode::blocked, "b", {}, CallFailureCause::callee_offline}});
  EXPECT_EQ(format_report(), offline_report);
}

TEST_F(CallRecorderTest, FailedCallShowsItsLastStep) {
  add_progress(40ms, "callee_replied");
  finish_dial(4s,
              {.error = Error{ErrorCode::unreachable, "", 1s, CallFailureCause::no_media_path}});
  EXPECT_THAT(format_report(), HasSubstr(R"({"name":"callee_replied","time_ms":40},)"
                                         R"({"name":"failed","time_ms":4000}])"));
}

TEST_F(CallRecorderTest, KeepsTheLastTwentyCalls) {
  for (std::uint64_t id = 1; id <= 21; ++id) {
    finish_dial(1s, {.error = Error{ErrorCode::busy}}, CallId{id});
  }
  EXPECT_EQ(get_report(CallId{1}).error.value().code, ErrorCode::unknown_call);
  EXPECT_EQ(get_report(CallId{2}).call_report.error, ErrorCode::busy);
}

TEST_F(CallRecorderTest, LongCallKeepsItsFirstStepsAndItsEnd) {
  finish_dial(1s, {});
  for (int index = 0; index < 1000; ++index) {
    add_progress(2s, "muted");
  }
  recorder.handle_event(make_event(EventKind::call_ended, 3s));
  const std::vector<CallStep> steps = get_report().call_report.steps;
  EXPECT_EQ(steps.size(), CallRecorder::entries_max);
  EXPECT_EQ(steps.front().name, "dialled");
  EXPECT_EQ(steps.back().name, "ended");
}

TEST_F(CallRecorderTest, RefusedDialDoesNotHideTheCallInProgress) {
  finish_dial(1s, {});
  finish_dial(2s, {.error = Error{ErrorCode::limit_exceeded}});
  const Reply reply =
      recorder.get_report(call_id, {.user = "ann", .call_quality = CallQuality{0.5}});
  EXPECT_EQ(reply.call_report.error, std::nullopt);
  EXPECT_EQ(reply.call_report.quality.value().loss_rate, 0.5);
}

TEST_F(CallRecorderTest, CrossedDialHasOneReportUnderBothIds) {
  finish_dial(1s, {.call_id = call_id}, CallId{8});
  recorder.handle_ring(make_event(EventKind::ringing, 1s), {"ann"});
  EXPECT_FALSE(get_report().call_report.is_incoming);
  EXPECT_EQ(get_report(CallId{8}).call_report.call_id, call_id);
}

TEST_F(CallRecorderTest, NextUserGetsNoReportOfADialThatATakeoverEnded) {
  recorder.set_owner("ann");
  recorder.handle_dial_reply(start_time, {.kind = CommandKind::call, .call_id = call_id},
                             start_time, {.error = Error{ErrorCode::superseded}}, {});
  EXPECT_FALSE(recorder.get_report(call_id, {}).error);
  EXPECT_TRUE(recorder.get_report(call_id, {.user = "eve"}).error);
}

TEST_F(CallRecorderTest, NextUserGetsNoReportAfterItsOwnSessionHasEnded) {
  finish_dial(1s, {.error = Error{ErrorCode::busy}});
  recorder.handle_event({.kind = EventKind::signed_in, .user = "eve"});
  EXPECT_TRUE(recorder.get_report(call_id, {}).error);
}

TEST_F(CallRecorderTest, NextUserOfTheDeviceGetsNoReport) {
  finish_dial(1s, {.error = Error{ErrorCode::busy}});
  EXPECT_EQ(recorder.get_report(call_id, {.user = "eve"}).error.value().code,
            ErrorCode::unknown_call);
}

}  // namespace
}  // namespace cedarline::client
