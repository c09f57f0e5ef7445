#pragma once

#include <array>
#include <vector>

#include "peer/call/call_context.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::peer {

/// Finds the supernodes of one user, and sends signals to their call routers.
class SignalSender {
 public:
  SignalSender(CallContext& context, UserId user);

  /// Queries the index and the directory when each is due. Call it in every update for as long as
  /// the location is in doubt; `start_time` is when that began.
  void locate_user(Schedule& schedule, TimePoint start_time);

  /// Sends the result of `encode_payload` to each supernode that has been sent nothing for
  /// `interval`.
  void send_signal(Schedule& schedule, Duration interval,
                   const std::function<Bytes()>& encode_payload);

  /// Makes locate_user ask the directory without waiting for the index.
  void distrust_index() { is_index_stale_ = true; }

  /// Makes the next send_signal due for every supernode.
  void reset_intervals();

  void cancel_standby_delay(TimePoint now);

  /// Sets the attachments that the user itself has reported.
  void set_reported_supernodes(TimePoint now, const overlay::AddressList& supernodes);

  void handle_notice(const Endpoint& source, const call::MediaDatagram& notice);

  /// Returns the hint if the index names none of its supernodes, as for a user who has just
  /// started.
  const overlay::AddressList* find_unindexed_hint() const;

  call::Token get_token() const { return token_; }
  /// Returns the highest epoch of the user that the directory has reported.
  Epoch get_directory_epoch() const { return directory_epoch_; }
  bool is_user_unknown() const { return is_user_unknown_; }

 private:
  struct Route {
    Endpoint endpoint;
    call::Cookie cookie{};
    TimePoint first_send_time;
    TimePoint send_time = never;
    bool has_answered = false;
    /// The user is not attached there, and the call router holds the last signal.
    bool is_holding = false;
  };

  struct Lookup {
    overlay::AddressList supernodes;
    TimePoint request_time = never;
    int open_count = 0;
    bool has_succeeded = false;
  };

  void handle_index_result(TimePoint now, const Result<overlay::Location>& location);
  void handle_hint_result(TimePoint now, const Result<overlay::Location>& location);
  void update_routes(TimePoint now);

  CallContext& context_;
  CallbackScope callbacks_;
  UserId user_;
  call::Token token_;
  Lookup index_;
  Lookup hint_;
  TimePoint index_answer_time_ = never;
  TimePoint hint_retry_time_ = never;
  overlay::AddressList reported_;
  std::vector<Route> routes_;
  Epoch directory_epoch_{};
  bool is_index_stale_ = false;
  bool is_user_unknown_ = false;
};

}  // namespace cedarline::peer
