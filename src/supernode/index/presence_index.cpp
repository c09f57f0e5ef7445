#include "supernode/index/presence_index.hpp"

#include "protocol/presence/lag_bound.hpp"  // For its assertions.
#include "supernode/index/index_node.hpp"

namespace cedarline::supernode {

PresenceIndex::PresenceIndex(overlay::Context& context, overlay::SupernodeHost& host)
    : context_(context), host_(host) {}

PresenceIndex::~PresenceIndex() = default;

void PresenceIndex::handle_change(TimePoint now, overlay::Change change) {
  if (change == overlay::Change::started && !node_) {
    node_ = std::make_unique<presence::IndexNode>(now, context_, host_);
  }
}

void PresenceIndex::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  if (node_ && !session.signed_notice.empty()) {
    node_->member.get_revocations().announce_notice(now, session.user, session.signed_notice);
  }
}

void PresenceIndex::handle_client_attached(TimePoint now, const overlay::AttachedClient& client) {
  node_->clients.handle_client_attached(now, client);
}

void PresenceIndex::handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                                           overlay::DetachReason reason) {
  node_->clients.handle_client_detached(now, client, reason);
}

void PresenceIndex::handle_supernode_suspected(TimePoint now, const Address& supernode) {
  node_->membership.verify_member(now, supernode);
}

void PresenceIndex::handle_timeout(TimePoint now) { node_->handle_timeout(now); }

TimePoint PresenceIndex::poll_timeout() const {
  return node_ ? node_->poll_timeout() : no_deadline;
}

overlay::AddressList PresenceIndex::find_invisible_attachments(UserId user) {
  return node_ ? node_->member.find_invisible_attachments(user) : overlay::AddressList();
}

// While the directory answers, its location hint sends callers to a device that restarts.
overlay::AddressList PresenceIndex::find_unlisted_attachments(UserId user) {
  const overlay::AddressList attachments = find_invisible_attachments(user);
  return attachments.empty() && node_ && host_.is_directory_silent()
             ? node_->member.find_former_attachments(user)
             : attachments;
}

std::vector<link::SessionId> PresenceIndex::select_session_queries() {
  return node_ ? node_->member.select_session_queries() : std::vector<link::SessionId>();
}

void PresenceIndex::handle_session_answer(TimePoint now, const std::string& signed_notice) {
  if (node_) {
    node_->member.handle_session_answer(now, signed_notice);
  }
}

PresenceIndex::Statistics PresenceIndex::get_statistics() const {
  return {.group_count = std::size_t{1} << node_->membership.get_depth(),
          .supernode_count = node_->membership.get_member_count(),
          .record_count = node_->member.get_records().size(),
          .poller_count = node_->member.get_feed().get_stream_count()};
}

}  // namespace cedarline::supernode
