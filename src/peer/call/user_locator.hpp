#pragma once

#include "peer/call/call_context.hpp"

namespace cedarline::peer {

/// Finds the supernodes of one user, from the presence index and the directory's location hint.
class UserLocator {
 public:
  UserLocator(CallContext& context, UserId user)
      : context_(context), callbacks_(context), user_(user) {}

  /// Queries the index and the directory when each is due. Call it in every update for as long as
  /// the location is in doubt; `start_time` is when that began. `may_be_starting` says that the
  /// user could be signing in right now.
  void locate_user(Schedule& schedule, TimePoint start_time, bool may_be_starting);

  /// Makes locate_user ask the directory once at the start, for the date of an invite.
  void request_date() { needs_date_ = true; }
  /// Makes locate_user ask the directory without waiting for the index.
  void distrust_index() { is_index_stale_ = true; }

  const overlay::Location& get_indexed_location() const { return index_.location; }
  /// Returns the index members that did not list the user. They reach it if it is invisible.
  const overlay::AddressList& get_forwarders() const { return forwarders_; }
  /// Returns the latest hint with the highest epoch; its epoch is 0 before the first.
  const overlay::Location& get_hint() const { return hint_.location; }
  /// Returns whether the directory has shown a session before `epoch` to be the current one.
  bool has_hinted_older_session(Epoch epoch) const {
    return first_hint_epoch_.value_or(epoch) < epoch;
  }
  bool is_user_unknown() const { return is_user_unknown_; }
  /// Returns whether the directory has said that the user blocks this peer's.
  bool is_blocked() const { return is_blocked_; }
  /// Returns whether the index's latest answer named supernodes, or nothing before its first.
  std::optional<bool> is_user_listed() const { return is_user_listed_; }
  /// Returns whether the directory was asked, and the latest request that has ended got no hint.
  bool is_directory_silent() const { return hint_.request_time != never && !has_hint_answer_; }

 private:
  struct Source {
    overlay::Location location;
    TimePoint request_time = never;
    int open_count = 0;
  };

  bool try_start_lookup(Schedule& schedule, Source& source, TimePoint start_time,
                        Duration interval_min) const;
  TimePoint get_hint_time(TimePoint start_time) const;
  void handle_index_result(TimePoint now, const Result<overlay::Location>& location);
  void handle_hint_result(TimePoint now, const Result<overlay::Location>& location);

  CallContext& context_;
  CallbackScope callbacks_;
  UserId user_;
  Source index_;
  Source hint_;
  overlay::AddressList forwarders_;
  /// When the index last named supernodes; `never` if its last answer named none.
  TimePoint index_answer_time_ = never;
  TimePoint hint_retry_time_ = never;
  bool needs_date_ = false;
  bool is_index_stale_ = false;
  bool has_hint_answer_ = false;
  bool is_user_unknown_ = false;
  bool is_blocked_ = false;
  std::optional<bool> is_user_listed_;
  std::optional<Epoch> first_hint_epoch_;
};

}  // namespace cedarline::peer
