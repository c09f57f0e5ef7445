#include "harness/checker/promises/presence_lag.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration lag_max = 60s;
constexpr auto trigger_names = std::to_array<const char*>(
    {"came_online", "went_offline", "set_presence", "watcher_came_online", "false_display"});

Presence get_visible_presence(Presence presence) {
  return presence == Presence::invisible ? Presence::offline : presence;
}

}  // namespace

Presence PresenceLag::get_true_presence(UserIndex user) const {
  const User* account = state_.find_user(user);
  const Device* owner = account == nullptr ? nullptr : account->owner;
  return owner != nullptr && owner->status.is_online ? get_visible_presence(owner->presence)
                                                     : Presence::offline;
}

void PresenceLag::handle_record(const Device& device, const record::PresenceWatched& watched) {
  const auto [entry, is_new] =
      watches_.try_emplace({device.index, watched.user}, Watch{&device, watched.user});
  if (!is_new) {
    return;
  }
  Watch& watch = entry->second;
  watch.is_dropped = dropped_pairs_.contains(std::minmax({device.user->index, watched.user}));
  watches_by_device_[device.index].push_back(&watch);
  Subject& subject = subjects_[watched.user];
  subject.truth = get_true_presence(watched.user);
  subject.watches.push_back(&watch);
  compare_display(watch, subject.truth, Trigger::watcher_came_online);
}

void PresenceLag::handle_record(const Device& device, const record::PresenceSeen& seen) {
  const auto entry = watches_.find({device.index, seen.user});
  if (entry == watches_.end()) {
    return;
  }
  Watch& watch = entry->second;
  watch.shown = seen.presence;
  unknown_display_count_ +=
      seen.presence == Presence::unknown && state_.is_measured(state_.get_time()) ? 1 : 0;
  const Presence truth = subjects_.at(seen.user).truth;
  if (watch.shown == truth || watch.open_samples.empty()) {
    compare_display(watch, truth, Trigger::false_display);
    return;
  }
  const auto* match = std::ranges::find(watch.open_samples, watch.shown, &OpenSample::presence);
  if (match != watch.open_samples.end()) {
    close_watch_samples(watch, match - watch.open_samples.begin() + 1, true);
  }
}

void PresenceLag::handle_record(const Device& device, const record::Started& /*started*/) {
  if (const auto entry = watches_by_device_.find(device.index); entry != watches_by_device_.end()) {
    for (Watch* watch : entry->second) {
      watch->shown = Presence::offline;
    }
  }
}

void PresenceLag::handle_record(const Device& device, const record::CommandSent& command) {
  if (command.kind != CommandKind::remove_contact && command.kind != CommandKind::block_user) {
    return;
  }
  dropped_pairs_.insert(std::minmax({device.user->index, command.user}));
  const auto drop_watches = [&](const User& watcher, UserIndex subject) {
    for (const Device* watcher_device : watcher.devices) {
      if (const auto entry = watches_.find({watcher_device->index, subject});
          entry != watches_.end()) {
        close_watch_samples(entry->second, entry->second.open_samples.size(), false);
        entry->second.is_dropped = true;
      }
    }
  };
  drop_watches(*device.user, command.user);
  if (const User* other = state_.find_user(command.user)) {
    drop_watches(*other, device.user->index);
  }
}

void PresenceLag::handle_record(const Device& device, const record::CommandReplied& reply) {
  const PendingCommand* pending = state_.find_command(device, reply.id);
  if (pending != nullptr && pending->command.kind == CommandKind::set_presence && !reply.error &&
      device.status.is_online) {
    set_truth(device.user->index, get_visible_presence(pending->command.presence),
              Trigger::set_presence);
  }
}

void PresenceLag::handle_status(const Device& device, DeviceStatus previous) {
  if (previous.is_isolated != device.status.is_isolated) {
    update_separations(device);
  }
  if (previous.is_online == device.status.is_online) {
    return;
  }
  const Presence truth = get_true_presence(device.user->index);
  set_truth(device.user->index, truth,
            truth == Presence::offline ? Trigger::went_offline : Trigger::came_online);
  if (const auto entry = watches_by_device_.find(device.index); entry != watches_by_device_.end()) {
    for (Watch* watch : entry->second) {
      close_watch_samples(*watch, watch->open_samples.size(), false);
      compare_display(*watch, subjects_.at(watch->user).truth, Trigger::watcher_came_online);
    }
  }
}

// Each device has its own record of a split, so the samples within a region also start again.
void PresenceLag::update_separations(const Device& device) {
  const auto update_watch = [&](Watch* watch) {
    if (is_separated(*watch)) {
      close_watch_samples(*watch, watch->open_samples.size(), false);
    } else if (watch->open_samples.empty()) {
      compare_display(*watch, subjects_.at(watch->user).truth, Trigger::watcher_came_online);
    }
  };
  if (const auto entry = watches_by_device_.find(device.index); entry != watches_by_device_.end()) {
    std::ranges::for_each(entry->second, update_watch);
  }
  if (const auto entry = subjects_.find(device.user->index); entry != subjects_.end()) {
    std::ranges::for_each(entry->second.watches, update_watch);
  }
}

bool PresenceLag::is_separated(const Watch& watch) const {
  const User* account = state_.find_user(watch.user);
  return account != nullptr && account->owner != nullptr &&
         are_separated(*watch.watcher, *account->owner);
}

void PresenceLag::set_truth(UserIndex user, Presence truth, Trigger trigger) {
  const auto entry = subjects_.find(user);
  if (entry == subjects_.end() || std::exchange(entry->second.truth, truth) == truth) {
    return;
  }
  for (Watch* watch : entry->second.watches) {
    compare_display(*watch, truth, trigger);
  }
}

void PresenceLag::compare_display(Watch& watch, Presence truth, Trigger trigger) {
  if (is_closed_ || watch.is_dropped || !watch.watcher->status.is_online || is_separated(watch)) {
    return;
  }
  if (watch.shown == truth) {
    close_watch_samples(watch, watch.open_samples.size(), true);
  } else {
    watch.open_samples.push_back({state_.get_time(), truth, trigger});
  }
}

void PresenceLag::close_watch_samples(Watch& watch, std::size_t count, bool is_seen) {
  for (std::size_t index = 0; index < count; ++index) {
    add_sample(watch, watch.open_samples[index], is_seen);
  }
  watch.open_samples.erase(watch.open_samples.begin(), watch.open_samples.begin() + count);
}

void PresenceLag::add_sample(const Watch& watch, const OpenSample& sample, bool is_seen) {
  // A display that is still wrong when the warm-up ends counts from then.
  const Duration start = std::max(sample.start, state_.get_phase_start(Phase::measurement));
  if (!state_.is_measured(start)) {
    return;
  }
  const Duration lag = state_.get_time() - start;
  false_display_count_ += sample.trigger == Trigger::false_display ? 1 : 0;
  if (!is_seen && lag <= lag_max) {
    ++unfinished_count_;
    unfinished_lag_max_ = std::max(unfinished_lag_max_, to_seconds(lag));
    return;
  }
  ++result_.checked_count;
  const char* trigger = trigger_names.at(to_underlying(sample.trigger));
  lags_.add_sample({.seconds = is_closed_ ? infinity : to_seconds(lag),
                    .device = watch.watcher,
                    .start_time = start,
                    .outcome = trigger,
                    .contact = watch.user});
  if (lag > lag_max) {
    state_.add_violation(
        result_, *watch.watcher,
        fmt::format("user {} was {} from {} ({}), which was {} {:.1f} s later", watch.user,
                    to_string(sample.presence), state_.format_time(start), trigger,
                    is_seen ? "shown or outdated" : "still not shown", to_seconds(lag)));
  }
}

void PresenceLag::close_samples() {
  is_closed_ = true;
  std::map<std::pair<DeviceIndex, UserIndex>, Watch*> open_watches;
  for (auto& [key, watch] : watches_) {
    if (!watch.open_samples.empty()) {
      open_watches.emplace(key, &watch);
    }
  }
  for (const auto& [key, watch] : open_watches) {
    close_watch_samples(*watch, watch->open_samples.size(), false);
  }
}

void PresenceLag::add_findings(Findings& findings) {
  Metric maximum = lags_.compute_quantile(1000);
  maximum.value = std::max(maximum.value, unfinished_lag_max_);
  findings.metrics["presence_lag_max"] = maximum;
  findings.metrics["presence_lag_p99"] = lags_.compute_quantile(990);
  findings.counters["presence_pairs_watched"] = watches_.size();
  findings.counters["presence_samples_unfinished"] = unfinished_count_;
  findings.counters["presence_false_displays"] = false_display_count_;
  findings.counters["presence_unknown_displays"] = unknown_display_count_;
  findings.causes["slowest_presence"] = lags_.classify_slowest();
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
