#include "directory/core/proposal_table.hpp"

namespace cedarline::directory {
namespace {

/// About 30 MB for each front end. Past it, each copy of a further request is a command.
constexpr std::size_t proposals_max = 50'000;

}  // namespace

std::optional<ProposalTable::Key> ProposalTable::make_key(const PendingSessionRequest& pending) {
  const Requester& requester = pending.requester;
  if (pending.request.request_id() == 0 || requester.tunnel_route) {
    return std::nullopt;
  }
  return Key{pending.session.id, pending.request.request_id(), requester.source,
             requester.history_version};
}

bool ProposalTable::try_add_proposal(TimePoint now, const PendingSessionRequest& pending) {
  const auto key = make_key(pending);
  if (!key || expiries_.size() >= proposals_max) {
    return false;
  }
  proposals_[*key] = {.time = now};
  expiries_.emplace_back(now + batch_lifetime, *key);
  return true;
}

ProposalTable::Proposal* ProposalTable::find_proposal(const PendingSessionRequest& pending) {
  const auto key = proposals_.empty() ? std::nullopt : make_key(pending);
  const auto entry = key ? proposals_.find(*key) : proposals_.end();
  return entry != proposals_.end() ? &entry->second : nullptr;
}

void ProposalTable::erase_expired(TimePoint now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    proposals_.erase(expiries_.front().second);
  }
}

}  // namespace cedarline::directory
