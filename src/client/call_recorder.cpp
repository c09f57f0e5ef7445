#include "client/call_recorder.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "crypto/user_name.hpp"

namespace cedarline::client {
namespace {

template <typename Entry>
void append_bounded(std::vector<Entry>& entries, Entry entry) {
  entries.resize(std::min(entries.size(), CallRecorder::entries_max - 1));
  entries.push_back(std::move(entry));
}

}  // namespace

void CallRecorder::Record::add_step(TimePoint now, std::string_view name) {
  append_bounded(report.steps, {std::string(name), to_milliseconds(now - start_time)});
}

void CallRecorder::set_owner(const std::string& user) {
  if (!user.empty() && std::exchange(owner_, user) != user) {
    erase_reports();
  }
}

CallRecorder::Record& CallRecorder::add_record(CallId call_id, std::string user,
                                               TimePoint start_time, const Origin& origin) {
  set_owner(origin.local_user);
  if (records_.size() == reports_max) {
    records_.pop_back();
  }
  const std::chrono::system_clock::time_point wall_time(start_time.time_since_epoch() +
                                                        origin.wall_clock_offset);
  return records_.emplace_front(
      Record{.report = {.call_id = call_id, .user = std::move(user), .start_time = wall_time},
             .dialled_id = call_id,
             .start_time = start_time});
}

CallRecorder::Record* CallRecorder::find_open_record(CallId call_id) {
  const auto match = std::ranges::find_if(records_, [&](const Record& record) {
    return record.report.call_id == call_id && record.is_open();
  });
  return match == records_.end() ? nullptr : &*match;
}

void CallRecorder::handle_dial_reply(TimePoint now, const Command& dial, TimePoint dial_time,
                                     const Reply& reply, const Origin& origin) {
  if (reply.error && is_dial_refusal(*reply.error)) {
    return;
  }
  Record& record =
      add_record(reply.error ? dial.call_id : reply.call_id,
                 crypto::normalize_user_name(dial.user).value_or(""), dial_time, origin);
  record.dialled_id = dial.call_id;
  record.add_step(dial_time, "dialled");
  // A block ends the dial sooner than an absence does, and the callee may have replied first.
  const bool is_offline = reply.error && reply.error->cause == CallFailureCause::callee_offline;
  std::erase_if(dial_steps_, [&](const DialStep& step) {
    if (step.call_id == dial.call_id && (!is_offline || step.name == "invited")) {
      record.add_step(step.time, step.name);
    }
    return step.call_id == dial.call_id;
  });
  record.add_step(is_offline ? dial_time + command_timeout : now,
                  reply.error ? "failed" : "ringing");
  if (reply.error) {
    record.report.error = is_offline ? ErrorCode::unreachable : reply.error->code;
    record.report.cause = reply.error->cause;
  }
}

void CallRecorder::handle_ring(const Event& event, const Origin& origin) {
  if (find_open_record(event.call_id) == nullptr) {
    Record& record = add_record(event.call_id, event.user, TimePoint(event.time), origin);
    record.report.is_incoming = true;
    record.add_step(record.start_time, "ringing");
  }
}

void CallRecorder::handle_event(const Event& event) {
  if (event.kind == EventKind::signed_in) {
    set_owner(event.user);
  }
  Record* record = find_open_record(event.call_id);
  if (record == nullptr) {
    return;
  }
  const TimePoint time(event.time);
  if (event.kind == EventKind::call_connected) {
    record->add_step(time, "connected");
  } else if (event.kind == EventKind::call_held) {
    record->add_step(time, event.is_held ? "remote_held" : "remote_resumed");
  } else if (event.kind == EventKind::call_ended) {
    record->add_step(time, "ended");
    record->report.end_reason = event.reason;
  }
}

void CallRecorder::handle_step(TimePoint now, CallId call_id, std::string_view step) {
  if (Record* record = find_open_record(call_id)) {
    record->add_step(now, step);
  } else {
    append_bounded(dial_steps_, {now, call_id, step});
  }
}

void CallRecorder::handle_final_quality(CallId call_id, const CallQuality& quality) {
  if (Record* record = find_open_record(call_id)) {
    record->report.quality = quality;
  }
}

void CallRecorder::handle_trace(TimePoint now, const overlay::Trace& trace) {
  if (const auto* answer = std::get_if<overlay::CallAnswered>(&trace)) {
    if (Record* record = find_open_record(answer->call_id)) {
      record->add_step(now, "answered");
    }
  } else if (const auto* path = std::get_if<overlay::MediaPathChanged>(&trace)) {
    if (Record* record = find_open_record(path->call_id)) {
      CallPath entry{.time = to_milliseconds(now - record->start_time),
                     .is_direct = path->is_direct};
      if (!path->is_direct && !path->relays.empty()) {
        entry.relay = to_string(path->relays.front());
      }
      // The trace also follows each change of the standby relays.
      std::vector<CallPath>& paths = record->report.paths;
      if (paths.empty() || paths.back().is_direct != entry.is_direct ||
          paths.back().relay != entry.relay) {
        append_bounded(paths, std::move(entry));
      }
    }
  }
}

void CallRecorder::handle_audio(TimePoint now, CallId call_id) {
  if (Record* record = find_open_record(call_id);
      record != nullptr && !std::exchange(record->has_audio, true)) {
    record->add_step(now, "audio_received");
  }
}

Reply CallRecorder::get_report(CallId call_id, const Status& status) const {
  const auto match = std::ranges::find_if(records_, [&](const Record& record) {
    return (record.report.call_id == call_id || record.dialled_id == call_id) &&
           (status.user == owner_ || status.user.empty());
  });
  if (match == records_.end()) {
    return {.error = Error{ErrorCode::unknown_call,
                           fmt::format("call_id {} is not among the last {} calls of this client "
                                       "that have rung or failed",
                                       to_underlying(call_id), reports_max)}};
  }
  Reply reply{.call_report = match->report};
  if (match->is_open()) {
    reply.call_report.quality = status.call_quality;
  }
  return reply;
}

}  // namespace cedarline::client
