#pragma once

#include "peer/session/directory_client.hpp"
#include "peer/session/list_reader.hpp"

namespace cedarline::peer {

/// Reads the lists under a grant, before its session starts. Without them the session could neither
/// see nor show presence in an outage, so they count as a part of the grant.
class GrantListReader final : public std::enable_shared_from_this<GrantListReader>,
                              private SessionChannel {
 public:
  /// Null lists are not worth the wait: they are too long, or the directory has refused the read.
  /// An error means that it has not answered by the deadline.
  using Callback = overlay::Callback<std::shared_ptr<const overlay::ContactList>>;

  GrantListReader(DirectoryClient& client, TimerQueue& timers, const directory::SignInGrant& grant);

  /// `first_page` is that of the grant, and may be empty. `callback` may be called from within this
  /// call, may release the reader, and is discarded with it.
  void start_read(TimePoint now, ByteView first_page, TimePoint deadline, Callback callback);

 private:
  void read_later_pages(TimePoint now, Result<directory::proto::Response> first_page);
  void finish_read(TimePoint now, const Result<directory::proto::Response>& result);

  bool is_session_pending() const override { return false; }
  bool has_unsettled_write() const override { return false; }
  bool is_tunnelled() const override { return client_.is_tunnelled(); }
  void send_request(TimePoint now, directory::proto::SessionRequest request, TimePoint deadline,
                    DirectoryResponseCallback callback) override;

  DirectoryClient& client_;
  ListReader reader_;
  directory::RequestKey key_;
  Epoch epoch_;
  TimePoint deadline_;
  Callback callback_;
};

}  // namespace cedarline::peer
