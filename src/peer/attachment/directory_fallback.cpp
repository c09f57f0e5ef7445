#include "peer/attachment/directory_fallback.hpp"

#include <absl/algorithm/container.h>

#include "base/backoff.hpp"
#include "link/link_table.hpp"

namespace cedarline::peer {
namespace {

/// Long enough to try the whole cache, and for a cold start to elect its first supernodes.
constexpr Duration first_fetch_delay = 3s;
constexpr Backoff fetch_backoff{2 * first_fetch_delay, 48s};
/// A lost pool is replaced within this time, by supernodes that only the directory knows of.
constexpr Duration pool_replacement_timeout = 1min;
/// Meanwhile, this limit of the back-off keeps all clients below 1,400 requests a second.
constexpr Duration fetch_delay_per_supernode = 200ms;
/// Bounds how long useless referrals can keep a client from the directory.
constexpr Duration fetch_postponement_max = 30s;
/// Lets attaches that began together finish, so that one update names them all.
constexpr Duration hint_update_delay = 150ms;
/// From the second update in a row. The first may name a supernode that is about to fail too.
constexpr Duration hint_update_interval = 3s;
/// Up to it, the four round trips of a call through the presence index ring within 2.4 s.
constexpr Duration indexed_rtt_max = 600ms;
constexpr Duration failed_request_delay = 2s;
/// While the attachments find the directory silent too. It spreads the updates at its return.
constexpr Backoff outage_backoff{2 * failed_request_delay, 5min};
constexpr Duration expedited_fetch_interval = 2s;
/// The directory drops a dead supernode after 15 s, so one that it lists for longer is alive.
constexpr Duration pool_unreachable_timeout = 20s;
/// A live attachment normally answers within this time, which cancels an early request.
constexpr Duration early_fetch_delay = 1s;

bool has_answered(const Attachment& entry) {
  return entry.is_healthy() && entry.request_number == 0;
}

}  // namespace

DirectoryFallback::DirectoryFallback(overlay::Context& context,
                                     overlay::DirectoryService& directory,
                                     AttachmentSet& attachments, ResultHandler handle_result)
    : context_(context),
      directory_(directory),
      attachments_(attachments),
      handle_result_(std::move(handle_result)) {}

void DirectoryFallback::start_session(TimePoint now, std::span<const Address> supernodes) {
  ++session_count_;
  fetch_time_ = early_fetch_time_ = hint_update_time_ = no_deadline;
  earliest_request_time_ = hint_retry_time_ = TimePoint::min();
  fetch_count_ = silent_update_count_ = 0;
  is_request_open_ = has_had_notice_holder_ = needs_validation_ = false;
  pool_silence_start_time_ = supernodes.empty() ? no_deadline : now;
  set_location_hint({}, supernodes);
}

void DirectoryFallback::set_location_hint(overlay::AddressList held,
                                          std::span<const Address> sample) {
  for (const Address& address : sample) {
    if (held.size() < attachments_max && !absl::c_linear_search(held, address)) {
      held.push_back(address);
    }
  }
  attachments_.location_hint = std::move(held);
  attachments_.is_hint_proposed = false;
  failure_count_ = 0;
}

// Call before `sample` replaces the location hint.
void DirectoryFallback::update_pool_silence(TimePoint now, const overlay::PoolSample& sample) {
  const bool is_hint_listed = absl::c_any_of(sample.supernodes, [this](const Address& address) {
    return absl::c_linear_search(attachments_.location_hint, address);
  });
  if (sample.supernodes.empty() || sample.supernode_count > overlay::untested_pool_size_max) {
    pool_silence_start_time_ = no_deadline;
  } else if (!is_hint_listed || pool_silence_start_time_ == no_deadline) {
    pool_silence_start_time_ = now;
  }
}

bool DirectoryFallback::is_pool_unreachable(TimePoint now) const {
  return pool_silence_start_time_ <= now - pool_unreachable_timeout;
}

Duration DirectoryFallback::draw_fetch_delay(TimePoint now) const {
  if (!context_.config.policy.jittered_backoff) {
    return first_fetch_delay;
  }
  Backoff backoff = fetch_backoff;
  // The directory stops counting a supernode as soon as it drains.
  const std::uint32_t pool_size =
      supernode_count_ == 0 && fetch_count_ > 0 ? peak_supernode_count_ : supernode_count_;
  if (now < replacement_deadline_ && pool_size > 0) {
    backoff.maximum = std::clamp<Duration>(pool_size * fetch_delay_per_supernode, first_fetch_delay,
                                           fetch_backoff.maximum);
  }
  backoff.maximum = std::clamp(stated_delay_max_, first_fetch_delay, backoff.maximum);
  return backoff.draw_delay(context_.random, fetch_count_, 0.5);
}

void DirectoryFallback::handle_overlay_response(TimePoint now, const Address& source) {
  if (absl::c_linear_search(attachments_.location_hint, source)) {
    pool_silence_start_time_ = no_deadline;
  }
  if (fetch_time_ != no_deadline) {
    fetch_time_ = std::clamp(now + 2 * first_fetch_delay, fetch_time_, fetch_time_limit_);
  }
}

void DirectoryFallback::expedite_fetch(TimePoint now) {
  const TimePoint time = std::max(now, request_time_ + expedited_fetch_interval);
  if (fetch_time_ != no_deadline) {
    fetch_time_ = fetch_time_limit_ = std::min(fetch_time_, time);
  } else if (!is_request_open_ && attachments_.count_entries(has_answered) == 0) {
    early_fetch_time_ = std::min(early_fetch_time_, std::max(time, now + early_fetch_delay));
  }
}

// The directory refuses the hint update of a replaced session, so that update is a validation too.
void DirectoryFallback::update_notice_holders(TimePoint now, bool is_hint_stale) {
  bool is_lost = false;
  if (!attachments_.has_responsive_notice_holder()) {
    // A session's first attachment is in the hint, or else the hint is stale.
    is_lost = std::exchange(has_had_notice_holder_, true);
    for (Attachment& entry : attachments_) {
      entry.holds_notices |= entry.is_healthy();
    }
  }
  if (is_lost || (needs_validation_ && !is_hint_stale)) {
    needs_validation_ = is_hint_stale;
    context_.broadcast.handle_notice_holders_lost(now, is_hint_stale);
  }
}

void DirectoryFallback::update_requests(TimePoint now) {
  const overlay::SessionInfo* session = directory_.get_session();
  attachments_.publication_time =
      session == nullptr || session->confirmation == overlay::Confirmation::none
          ? no_deadline
          : std::min(attachments_.publication_time, now);
  const bool is_attached = attachments_.count_entries(&Attachment::is_healthy) > 0;
  if (attachments_.count_entries(has_answered) > 0) {
    early_fetch_time_ = no_deadline;
  }
  if (is_attached) {
    fetch_time_ = pool_silence_start_time_ = no_deadline;
    fetch_count_ = 0;
    supernode_count_ = 0;
    stated_delay_max_ = Duration::max();
    replacement_deadline_ = now + pool_replacement_timeout;
  } else if (fetch_time_ == no_deadline && !is_request_open_) {
    fetch_time_ = now + draw_fetch_delay(now);
    fetch_time_limit_ = fetch_time_ + fetch_postponement_max;
  }
  // While supernodes keep failing, the index may answer too late for a takeover's notice.
  const auto is_hinted = [this](const Attachment& entry) {
    return entry.is_healthy() && attachments_.is_in_stored_hint(entry);
  };
  // A lookup in the index takes a round trip more than a hint, and would make a distant ring late.
  const bool relies_on_index = failure_count_ < attachments_max &&
                               context_.links.get_typical_rtt().get_rtt() <= indexed_rtt_max;
  const bool is_hint_stale = is_attached && context_.config.policy.location_hints &&
                             (relies_on_index ? attachments_.count_locatable_entries(now)
                                              : attachments_.count_entries(is_hinted)) == 0;
  if (is_attached) {
    update_notice_holders(now, is_hint_stale);
  }
  hint_update_time_ = is_hint_stale ? std::min(hint_update_time_,
                                               std::max(now + hint_update_delay, hint_retry_time_))
                                    : no_deadline;
  if (now >= poll_timeout()) {
    send_request(now);
  }
}

TimePoint DirectoryFallback::poll_timeout() const {
  return is_request_open_ ? no_deadline
                          : std::max(earliest_request_time_,
                                     std::min({fetch_time_, early_fetch_time_, hint_update_time_}));
}

void DirectoryFallback::send_request(TimePoint now) {
  overlay::AddressList held;
  for (const Attachment& entry : attachments_) {
    if (entry.is_healthy() && held.size() < attachments_max) {
      held.push_back(entry.address);
    }
  }
  const bool is_hint_update = !held.empty() && hint_update_time_ != no_deadline;
  is_request_open_ = true;
  request_time_ = now;
  fetch_time_ = early_fetch_time_ = hint_update_time_ = no_deadline;
  fetch_count_ += fetch_count_ < UINT8_MAX ? 1 : 0;
  directory_.fetch_supernodes(
      now, held, is_pool_unreachable(now),
      [this, held, is_hint_update, session_count = session_count_,
       is_validation = std::exchange(needs_validation_, false)](
          TimePoint now, const Result<overlay::PoolSample>& sample) {
        if (session_count != session_count_) {
          return;
        }
        is_request_open_ = false;
        stated_delay_max_ =
            sample && sample->fetch_delay_max ? *sample->fetch_delay_max : Duration::max();
        if (!sample) {
          needs_validation_ |= is_validation;
          earliest_request_time_ =
              now + std::max<Duration>(sample.error().retry_after, failed_request_delay);
          if (attachments_.count_entries(&Attachment::is_directory_silent) ==
                  attachments_.count_entries(&Attachment::is_confirmed) &&
              is_hint_update) {
            hint_retry_time_ =
                now + outage_backoff.draw_delay(context_.random, silent_update_count_);
            silent_update_count_ += silent_update_count_ < UINT8_MAX ? 1 : 0;
          }
          replacement_deadline_ = TimePoint::min();  // The directory may be overloaded.
          pool_silence_start_time_ = no_deadline;    // The client's own network may be down.
          handle_result_(now, {});
          return;
        }
        silent_update_count_ = 0;
        earliest_request_time_ =
            is_hint_update && std::exchange(hint_set_time_, now) > now - 2 * hint_update_interval
                ? now + hint_update_interval
                : now;
        supernode_count_ = std::max(supernode_count_, sample->supernode_count);
        update_pool_silence(now, *sample);
        set_location_hint(held, sample->supernodes);
        std::vector<Address> addresses = sample->supernodes;
        // The supernodes may serve untested behind firewalls. A partner that this client reaches
        // serves once the client has kept asking it (FallbackPolicy::evaluate_starvation).
        if (is_pool_unreachable(now)) {
          addresses.insert(addresses.end(), sample->partners.begin(), sample->partners.end());
        }
        handle_result_(now, addresses);
      });
}

}  // namespace cedarline::peer
