#include "directory/supervisor/log_follower.hpp"

#include <absl/cleanup/cleanup.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/recovery/checkpoint_sources.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

/// The entries that are applied between two checks of whether to go on.
constexpr std::ptrdiff_t applied_batch_size_max = 64;

/// Ends a read of the log from within its callback.
class ReadInterruption : public std::exception {};

}  // namespace

void LogFollower::follow_log(const std::stop_token& stop_token) {
  while (!recovery::needs_checkpoint(state_.get_view())) {
    if (const auto member = state_.voting_member.load(); member && !member->is_damaged) {
      try {
        follow_member(*member, stop_token);
      } catch (const etcd::DamagedLogError& error) {
        state_.report_log_damage(error.what());
        member->is_damaged = true;
      } catch (const rpc::RpcError& error) {
        log_failure("log_read_failed", error.what());
      } catch (const ReadInterruption&) {
        if (stop_token.stop_requested()) {
          return;
        }
      }
    }
    if (!state_.sleep_unless_stopped(stop_token, state_poll_interval)) {
      return;
    }
  }
}

void LogFollower::follow_member(VotingMember& member, const std::stop_token& stop_token) {
  if (!recovery::is_prefix_of(position_, member.generation)) {
    return;
  }
  etcd::MemberClient& client = *member.client;
  const std::uint64_t base = member.generation.revision_base();
  if (position_.generation_id() != member.generation.id()) {
    position_.set_generation_id(member.generation.id());
    sink_.begin_generation(member.generation);
  }
  position_.set_revision(std::max(position_.revision(), base + etcd::empty_revision));
  const auto deliver = [&](etcd::EntryBatch batch) {
    deliver_batch(std::move(batch), base, stop_token);
  };
  for (bool is_far_behind = true; is_far_behind;) {
    const std::uint64_t last_revision = base + client.read_last_revision();
    is_far_behind = last_revision > position_.revision() + etcd::watch_backlog_max;
    if (is_far_behind && read_backlog_) {
      read_backlog_(client, position_.revision() - base, last_revision - position_.revision(),
                    stop_token, deliver);
    }
    while (position_.revision() < last_revision) {
      auto batch = client.read_entries(position_.revision() - base, last_revision - base);
      if (!batch || stop_token.stop_requested()) {
        return;
      }
      deliver(std::move(*batch));
    }
  }
  sink_.set_caught_up(true);
  const absl::Cleanup report_end = [&] { sink_.set_caught_up(false); };
  client.watch_entries(position_.revision() - base, stop_token, deliver);
}

void LogFollower::deliver_batch(etcd::EntryBatch batch, std::uint64_t revision_base,
                                const std::stop_token& stop_token) {
  for (etcd::Entry& entry : batch.entries) {
    entry.revision += revision_base;
  }
  for (auto begin = batch.entries.begin(); begin != batch.entries.end();) {
    if (stop_token.stop_requested() || is_overtaken_by_trim()) {
      throw ReadInterruption();
    }
    const auto end = begin + std::min(applied_batch_size_max, batch.entries.end() - begin);
    position_.set_revision(std::prev(end)->revision);
    sink_.apply_entries({std::move_iterator(begin), std::move_iterator(end)});
    begin = end;
  }
  position_.set_revision(revision_base + batch.last_revision);
}

// A watch still delivers what etcd had queued before a trim, which can take minutes to apply.
bool LogFollower::is_overtaken_by_trim() const {
  return position_.revision() < state_.member_status.load().trimmed_revision() &&
         recovery::needs_checkpoint(state_.get_view());
}

}  // namespace cedarline::directory
