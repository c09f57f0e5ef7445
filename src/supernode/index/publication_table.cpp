#include "supernode/index/publication_table.hpp"

namespace cedarline::presence {
namespace {

/// Covers every record of `session`.
Version get_last_version(const link::SessionId& session) { return {session.epoch, UINT32_MAX}; }

}  // namespace

void PublicationTable::store_record(const Record& record) {
  if (const UserId user = record.get_user(); record.version > get_version(user)) {
    records_.store_entry({share_record(record_pool_, record)});
    scheduled_reports_.erase(user);
    queued_users_[user] = {};
  }
}

void PublicationTable::withdraw_record(const link::SessionId& session, TimePoint report_time) {
  const Version version = get_version(session.user);
  if (version.epoch > session.epoch) {
    return;
  }
  const Report report{report_time,
                      version.is_live() ? version.to_detached() : get_last_version(session),
                      !version.is_live()};
  Report& scheduled = scheduled_reports_.try_emplace(session.user, report).first->second;
  scheduled = {std::min(scheduled.time, report.time), std::max(scheduled.version, report.version),
               report.is_repeated,
               version.is_live() ? records_.find_entry(session.user)->record->body.leases.front()
                                 : scheduled.lease};
  records_.erase_entry(session.user);
}

void PublicationTable::cancel_standby_report(const link::SessionId& session) {
  if (const auto entry = scheduled_reports_.find(session.user);
      entry != scheduled_reports_.end() && entry->second.version == get_last_version(session)) {
    scheduled_reports_.erase(entry);
  }
}

std::vector<PublicationTable::ReleasedReport> PublicationTable::release_reports(TimePoint now) {
  std::vector<ReleasedReport> reports;
  for (auto entry = scheduled_reports_.begin(); entry != scheduled_reports_.end();) {
    Report& report = entry->second;
    const bool is_due = report.time <= now;
    if (is_due) {
      queued_users_[entry->first] = report.version;
      reports.push_back({entry->first, report.version, std::exchange(report.lease, {})});
      report.time = now + handover_duration;
    }
    entry = is_due && !std::exchange(report.is_repeated, false) ? scheduled_reports_.erase(entry)
                                                                : std::next(entry);
  }
  return reports;
}

Bytes PublicationTable::take_batch(Range range) {
  Bytes batch;
  for (auto queued = queued_users_.lower_bound(UserId{range.first});
       queued != queued_users_.end() && queued->first <= UserId{range.last};
       queued = queued_users_.erase(queued)) {
    const auto& [user, version] = *queued;
    const RecordEntry* entry = records_.find_entry(user);
    if (entry != nullptr
            ? !append_update(batch, *entry->record, {})
            : version.is_detached() && !append_header(batch, UpdateKind::status, user, version)) {
      break;
    }
  }
  return batch;
}

Digest PublicationTable::compute_range_digest(Range range) const {
  Digest digest = 0;
  records_.visit_entries(range, [&](const RecordEntry& entry) {
    digest ^= compute_digest(entry.record->get_user(), entry.record->version, Granularity::leases);
    return true;
  });
  return digest;
}

void PublicationTable::queue_differences(Range range, const std::vector<UserVersion>& listed,
                                         bool may_detach) {
  for (const auto& [user, version] : listed) {
    if (may_detach && range.contains(get_position(user)) && records_.find_entry(user) == nullptr &&
        !scheduled_reports_.contains(user)) {
      queued_users_[user] = version.to_detached();
    }
  }
  records_.visit_entries(range, [&](const RecordEntry& entry) {
    const auto held = std::ranges::find(listed, entry.record->get_user(), &UserVersion::user);
    if (held == listed.end() || held->version != entry.record->version) {
      queued_users_[entry.record->get_user()] = {};
    }
    return true;
  });
}

}  // namespace cedarline::presence
