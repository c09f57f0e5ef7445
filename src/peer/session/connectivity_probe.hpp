#pragma once

#include <memory>

#include "peer/session/directory_client.hpp"

namespace cedarline::peer {

/// Tells a silent directory from a device that is cut off, during one sign-in.
///
/// If most of the cached supernodes answer, or one that reaches the directory answers at once, the
/// network works: probing stops, and the back-off protects the directory. Otherwise the device
/// probes until it finds a path to the directory, and its sign-in then need not wait for the
/// back-off.
///
/// While a session searches for attachments, that search stands for the probes of supernodes.
class ConnectivityProbe : public std::enable_shared_from_this<ConnectivityProbe> {
 public:
  /// `handle_reconnection` is called when a path is found after a round without one.
  ConnectivityProbe(DirectoryClient& client, std::function<void(TimePoint)> handle_reconnection,
                    bool is_resume)
      : client_(client),
        handle_reconnection_(std::move(handle_reconnection)),
        is_resume_(is_resume) {}

  /// Starts to probe once a request that is sent now has been unanswered for a round.
  void start_probing(TimePoint now, bool has_attachment_search);

  /// Takes the datagram for an answer to the search for attachments, if there is one.
  void handle_link_datagram(TimePoint now);

  /// Counts a request that is sent now as a probe of a replica.
  void postpone_directory_probe(TimePoint now);

  /// Returns whether nobody has answered for a whole round.
  bool is_disconnected() const;

  /// Returns whether a replica, or a supernode that reaches one, has answered since start_probing.
  bool is_directory_alive() const {
    return is_directory_alive_ || client_.get_route_state() == overlay::NoticeRoute::State::intact;
  }
  /// Returns false if a supernode could have shown that overload explains the silence, and none
  /// has.
  bool may_be_overloaded() const { return is_directory_alive() || !has_cache_; }

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min({round_time_, supernode_probe_time_, directory_probe_time_});
  }

 private:
  using Answer = DirectoryClient::ProbeAnswer;

  Duration get_directory_probe_interval() const;
  void handle_answer(TimePoint now, Answer answer);

  DirectoryClient& client_;
  std::function<void(TimePoint)> handle_reconnection_;
  bool is_resume_;
  TimePoint round_time_ = no_deadline;
  std::vector<Address> unprobed_supernodes_;
  TimePoint supernode_probe_time_ = no_deadline;
  /// Set from the first round until anything arrives.
  TimePoint silence_start_time_ = no_deadline;
  TimePoint reconnection_time_ = TimePoint::min();
  TimePoint directory_probe_time_ = no_deadline;
  std::uint32_t directory_probe_count_ = 0;
  bool has_cache_ = false;
  bool has_attachment_search_ = false;
  bool is_directory_alive_ = false;
  /// Both since probing started.
  std::uint32_t answer_count_ = 0;
  std::uint32_t round_count_ = 0;
};

}  // namespace cedarline::peer
