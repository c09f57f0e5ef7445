#pragma once

#include <map>

#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Asks the directory whether the accounts of the device's former users have been deleted. To a
/// device, a deletion looks like a takeover, and one that has signed out hears nothing of it.
class DeletionChecker {
 public:
  /// Between two rounds, each of which checks every former user.
  static constexpr Duration round_interval = 1h;

  class Owner {
   public:
    virtual ~Owner() = default;
    /// Returns the users whose data the device holds, each with the time of the latest.
    virtual std::map<UserId, TimePoint> list_former_users() const = 0;
    virtual void handle_deletion(UserId user, TimePoint data_time) = 0;
  };

  DeletionChecker(overlay::Context& context, Session& session, Owner& owner)
      : context_(context), session_(session), owner_(owner) {}

  void start_round(TimePoint now);

  /// Returns whether a first attempt is open.
  bool is_busy() const { return request_ != 0 && failure_count_ == 0; }
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return check_time_; }

 private:
  void handle_answer(TimePoint now, UserId user, TimePoint data_time,
                     const DirectoryAnswer& answer);

  overlay::Context& context_;
  Session& session_;
  Owner& owner_;
  TimePoint check_time_ = no_deadline;
  DirectoryClient::RequestId request_ = 0;
  /// A round takes the users in ascending order, and has checked those up to this one.
  UserId checked_user_{};
  std::uint32_t failure_count_ = 0;
};

}  // namespace cedarline::peer
