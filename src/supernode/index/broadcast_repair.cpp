#include "supernode/index/broadcast_repair.hpp"

namespace cedarline::presence {
namespace {

/// A member that has missed more, or for longer, is repaired by comparisons.
constexpr std::uint32_t logged_count_max = 256;
constexpr Duration log_duration = presence_lag_max / 2;
/// Of all sources together.
constexpr std::size_t gaps_max = 4 * std::size_t{logged_count_max};
/// After a timeout or a refusal. Each retry costs an overloaded source a response.
constexpr Duration retry_delay = 1s;
constexpr std::size_t requests_in_flight_max = 32;
/// Of the uplink that the index may use.
constexpr double response_share = 0.25;

}  // namespace

std::uint32_t BroadcastRepair::record_sent(TimePoint now, ByteView batch) {
  if (batch.empty()) {
    return sent_count_;
  }
  if (sent_broadcasts_.size() >= logged_count_max) {
    sent_broadcasts_.pop_front();
  }
  std::vector<UserId>& users = sent_broadcasts_.emplace_back(SentBroadcast{now}).users;
  for (const Update& update : parse_updates(batch).value_or(std::vector<Update>())) {
    users.push_back(update.user);
  }
  std::ranges::sort(users);
  return ++sent_count_;
}

pb::Response BroadcastRepair::handle_request(TimePoint now, const pb::MissedBroadcast& request) {
  pb::Response response;
  response.set_last(Range{}.last);
  const std::uint32_t age = sent_count_ - request.number();
  if (age >= sent_broadcasts_.size()) {
    return response;
  }
  Bytes batch;
  for (const UserId user : sent_broadcasts_[sent_broadcasts_.size() - 1 - age].users) {
    const RecordEntry* entry = store_.get_records().find_entry(user);
    if (get_position(user) < request.first() || entry == nullptr) {
      continue;
    }
    const Record& record = *entry->record;
    if (record.version.is_live()
            ? !append_update(batch, record, {})
            : !append_header(batch, UpdateKind::status, user, record.version)) {
      response.set_last(get_position(user) - 1);
      break;
    }
  }
  const double rate = response_share * messenger_.get_budget().get_rate_max();
  if (!response_limiter_.try_consume(now, {rate, rate / 4 + batch_size_max},
                                     static_cast<double>(batch.size()))) {
    return make_refusal();
  }
  response.set_batch(batch.data(), batch.size());
  return response;
}

void BroadcastRepair::record_received(TimePoint now, const Address& sender,
                                      std::uint32_t broadcast_count, bool has_updates) {
  const Lease lease = membership_.find_lease(sender);
  // What a member sent before its first message is loaded by comparisons.
  Source& source = sources_.try_emplace(lease, Source{broadcast_count}).first->second;
  source.receive_time = now;
  if (broadcast_count <= source.broadcast_count) {
    if (has_updates) {
      std::erase_if(waiting_gaps_, [&](const Gap& gap) {
        return gap.source == lease && gap.number == broadcast_count;
      });
    }
    return;
  }
  const std::uint32_t new_count = std::min(
      broadcast_count - std::exchange(source.broadcast_count, broadcast_count), logged_count_max);
  for (std::uint32_t age = has_updates ? 1 : 0;
       age < new_count && waiting_gaps_.size() + due_gaps_.size() < gaps_max; ++age) {
    waiting_gaps_.push_back({lease, broadcast_count - age, 0, now, now + log_duration});
  }
}

void BroadcastRepair::run_maintenance(TimePoint now) {
  while (!sent_broadcasts_.empty() && sent_broadcasts_.front().time + log_duration < now) {
    sent_broadcasts_.pop_front();
  }
  absl::erase_if(sources_, [now](const auto& entry) {
    return entry.second.receive_time + log_duration < now;
  });
  const auto is_due = [now](const Gap& gap) { return gap.due_time <= now; };
  std::ranges::copy_if(waiting_gaps_, std::back_inserter(due_gaps_), is_due);
  std::erase_if(waiting_gaps_, is_due);
  std::erase_if(due_gaps_, [&](const Gap& gap) {
    return gap.expiry_time < now || !membership_.is_live(gap.source);
  });
}

bool BroadcastRepair::send_request(TimePoint now) {
  if (due_gaps_.empty() || in_flight_count_ >= requests_in_flight_max) {
    return false;
  }
  const Gap gap = due_gaps_.front();
  due_gaps_.pop_front();
  pb::Request request;
  request.set_delay_ms(membership_.get_own_delay_ms());
  request.mutable_missed_broadcast()->set_number(gap.number);
  request.mutable_missed_broadcast()->set_first(gap.first);
  ++in_flight_count_;
  messenger_.send_to_supernode(now, get_address(gap.source), std::move(request),
                               [this, gap](TimePoint time, const pb::Response* response) {
                                 handle_response(time, gap, response);
                               });
  return true;
}

void BroadcastRepair::handle_response(TimePoint now, Gap gap, const pb::Response* response) {
  --in_flight_count_;
  if (response == nullptr || response->is_refused()) {
    gap.due_time = now + retry_delay;
    waiting_gaps_.push_back(gap);
    return;
  }
  store_.apply_batch(now, Sender{}, as_byte_view(response->batch()), {});
  if (response->last() >= gap.first && response->last() < Range{}.last) {
    gap.first = response->last() + 1;
    due_gaps_.push_back(gap);
  }
}

}  // namespace cedarline::presence
