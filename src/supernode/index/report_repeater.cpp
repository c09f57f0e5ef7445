#include "supernode/index/report_repeater.hpp"

namespace cedarline::presence {
namespace {

/// In requests, each with the reports of one group: about 10 kbit/s.
constexpr Rate repetition_rate{.units_per_second = 10, .burst_units = 5};

}  // namespace

void ReportRepeater::add_report(TimePoint now, UserId user, const Version& version) {
  reports_[user] = {version, is_uplink_slow() ? now : now + queue_deadline, now};
}

void ReportRepeater::handle_response(Lease member, ByteView batch, const pb::Response& response) {
  // This supernode's own broadcast is bulk traffic.
  if (reports_.empty() ||
      (member == membership_.get_own_lease() && membership_.count_own_holders() > 1)) {
    return;
  }
  for (const Update& update : parse_updates(batch).value_or(std::vector<Update>())) {
    const auto entry = reports_.find(update.user);
    if (entry == reports_.end() || entry->second.version > update.record.version) {
      continue;
    }
    entry->second.is_answered = true;
    if (response.delay_ms() * 1ms <= service_delay_max) {
      reports_.erase(entry);
    }
  }
}

// Without a backlog, the members have failed and not the uplink. A new lease makes every client
// publish again, so a server that keeps its clients waits for several repetitions.
bool ReportRepeater::is_stalled(TimePoint now) const {
  const TimePoint start_time_max = now - (is_uplink_slow() ? report_timeout : handover_duration);
  return messenger_.get_budget().get_delay() > service_delay_max &&
         std::ranges::any_of(reports_, [start_time_max](const auto& entry) {
           return !entry.second.is_answered && entry.second.start_time <= start_time_max;
         });
}

void ReportRepeater::send_repetitions(TimePoint now,
                                      const std::function<Lease(UserId)>& get_linked_member) {
  absl::erase_if(reports_, [now](const auto& entry) {
    return entry.second.start_time + presence_lag_max <= now;
  });
  while (!reports_.empty()) {
    const auto& [user, report] = *std::ranges::min_element(
        reports_, {}, [](const auto& entry) { return entry.second.send_time; });
    if (report.send_time > now || !limiter_.try_consume(now, repetition_rate)) {
      return;
    }
    const Lease member = report.is_repeated ? Lease{} : get_linked_member(user);
    send_reports(now, user,
                 membership_.is_live(member) && member != membership_.get_own_lease()
                     ? member
                     : select_holder(now, user));
  }
}

Lease ReportRepeater::select_holder(TimePoint now, UserId user) const {
  std::vector<Lease> holders = membership_.list_holders(
      now, membership_.find_host_group(now, membership_.get_group(get_position(user))));
  std::erase(holders, membership_.get_own_lease());
  return holders.empty() ? membership_.get_own_lease() : holders.front();
}

void ReportRepeater::send_reports(TimePoint now, UserId first_user, Lease member) {
  const Group group = membership_.get_group(get_position(first_user));
  Bytes batch;
  const auto append_report = [&](UserId user, Report& report) {
    if (report.send_time <= now && append_header(batch, UpdateKind::status, user, report.version)) {
      report.send_time = now + messenger_.get_request_timeout();
      report.is_repeated = true;
    }
  };
  append_report(first_user, reports_.at(first_user));
  for (auto entry = reports_.lower_bound(UserId{group.get_first()});
       entry != reports_.end() && group.contains(get_position(entry->first)); ++entry) {
    append_report(entry->first, entry->second);
  }
  pb::Request request;
  request.set_publication(batch.data(), batch.size());
  messenger_.send_with_priority(now, get_address(member), std::move(request),
                                [this, member, batch](TimePoint, const pb::Response* response) {
                                  if (response != nullptr) {
                                    handle_response(member, batch, *response);
                                  }
                                });
}

}  // namespace cedarline::presence
