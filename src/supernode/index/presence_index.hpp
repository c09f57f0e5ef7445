#pragma once

#include <memory>

#include "overlay/services.hpp"
#include "overlay/supernode_services.hpp"

namespace cedarline::presence {
struct IndexNode;
}  // namespace cedarline::presence

namespace cedarline::supernode {

/// A supernode's part of the presence index (docs/presence.md). It serves from Change::started.
class PresenceIndex final : public overlay::SupernodeComponent {
 public:
  struct Statistics {
    std::size_t group_count = 0;
    std::size_t supernode_count = 0;  ///< In this supernode's view, itself included.
    std::size_t record_count = 0;     ///< Stored as a member of its group.
    std::size_t poller_count = 0;
  };

  PresenceIndex(overlay::Context& context, overlay::SupernodeHost& host);
  ~PresenceIndex() override;

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_session_seen(TimePoint now, const overlay::SeenSession& session) override;
  void handle_client_attached(TimePoint now, const overlay::AttachedClient& client) override;
  void handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                              overlay::DetachReason reason) override;
  void handle_supernode_suspected(TimePoint now, const Address& supernode) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

  /// As a member of the user's group: the attachments of `user` if it is invisible.
  overlay::AddressList find_invisible_attachments(UserId user);
  /// Returns where to forward a signal for a user that no lookup finds: to the attachments of an
  /// invisible one, or to those at which one that has stopped may return.
  overlay::AddressList find_unlisted_attachments(UserId user);
  /// Returns the sessions about which the next role report asks the directory.
  std::vector<link::SessionId> select_session_queries();
  /// Takes PoolSample::signed_notice of the reply to that report.
  void handle_session_answer(TimePoint now, const std::string& signed_notice);
  Statistics get_statistics() const;

 private:
  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  std::unique_ptr<presence::IndexNode> node_;
};

}  // namespace cedarline::supernode
