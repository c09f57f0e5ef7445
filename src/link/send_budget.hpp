#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "link/port.hpp"

namespace cedarline::link {

/// A token bucket for the hellos and requests of a peer. In T seconds with A answers it allows
/// burst_size + T / refill_interval + tokens_per_answer * A of them, so delay and silence cannot
/// multiply a client's load (journal/decisions/send-budget.md).
class SendBudget {
 public:
  struct Limits {
    int burst_size = 0;
    Duration refill_interval{};
  };

  /// The burst lets a client that has lost every attachment try most of its cache at once.
  static constexpr Limits connected_limits{20, 500ms};
  /// Until the first answer. A device often starts before its network, and only a hello finds out.
  static constexpr Limits initial_limits{10, 333ms};
  /// Keeps the budget full while a third of the datagrams are answered.
  static constexpr int tokens_per_answer = 3;

  /// The channels that every client uses without a user's action. A call bounds its own datagrams
  /// and cannot wait, a takeover's notice is refused by no policy, and the other channels are
  /// between eligible peers.
  static constexpr bool is_budgeted(Channel channel) {
    return channel == Channel::attachment_server || channel == Channel::presence_server ||
           channel == Channel::tunnel_server || channel == Channel::network_update;
  }

  /// A repetition is less likely to be answered than a first datagram to another supernode, so it
  /// must leave this many tokens.
  int get_repetition_reserve() const { return get_limits().burst_size / 2; }

  /// Returns from when there is one token more than `reserved_count`.
  TimePoint get_available_time(int reserved_count = 0) const {
    const Limits limits = get_limits();
    return full_time_ - (limits.burst_size - reserved_count - 1) * limits.refill_interval;
  }

  /// Takes a token, unless fewer than `reserved_count` would remain.
  bool try_consume(TimePoint now, int reserved_count = 0) {
    if (now < get_available_time(reserved_count)) {
      return false;
    }
    full_time_ = std::max(full_time_, now) + get_limits().refill_interval;
    return true;
  }

  void record_answer(TimePoint now) {
    full_time_ =
        has_answer_
            ? std::max(full_time_ - tokens_per_answer * connected_limits.refill_interval, now)
            : now;
    has_answer_ = true;
  }

  void refill(TimePoint now) { full_time_ = now; }

 private:
  Limits get_limits() const { return has_answer_ ? connected_limits : initial_limits; }

  /// Early enough to be in the past, and late enough for get_available_time not to overflow.
  TimePoint full_time_ = TimePoint::min() + 1h;
  bool has_answer_ = false;
};

}  // namespace cedarline::link
