#include "link/link_set.hpp"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "base/pointee_key.hpp"

namespace cedarline::link {
namespace {

/// A client's attachments, with the routers and relays of a call.
constexpr std::size_t unindexed_links_max = 12;
/// Indexes are rebuilt when they have this many slots for each link.
constexpr std::size_t slots_per_link_max = 3;

Address get_remote_address(const Link& link) { return link.remote.address; }

template <auto Projection, typename Pointer = Link*>
using LinkIndex =
    absl::flat_hash_set<Pointer, PointeeKey<Link, Projection>, PointeeKey<Link, Projection>>;

void shrink_if_sparse(auto& index) {
  if (index.capacity() > slots_per_link_max * index.size()) {
    index.rehash(0);
  }
}

}  // namespace

struct LinkSet::Indexes {
  LinkIndex<&Link::id, std::unique_ptr<Link>> by_id;
  LinkIndex<get_remote_address> initiated_by_address;
  LinkIndex<&Link::connection_id> initiated;
  LinkIndex<&Link::connection_id> accepted;
};

LinkSet::LinkSet() = default;
LinkSet::~LinkSet() = default;

void LinkSet::index_link(std::unique_ptr<Link> owned_link) {
  Link* link = indexes_->by_id.insert(std::move(owned_link)).first->get();
  if (!link->is_initiator) {
    indexes_->accepted.insert(link);
    return;
  }
  indexes_->initiated_by_address.insert(link);
  if (link->state != Link::State::idle) {
    indexes_->initiated.insert(link);
  }
}

Link& LinkSet::add_link(const Link& link) {
  // After the counter wraps, a duplicate in by_id would destroy the new link.
  do {
    ++created_link_count_;
  } while (created_link_count_ == 0 || find_link(LinkId{created_link_count_}) != nullptr);
  recent_link_ = unindexed_links_.emplace_back(std::make_unique<Link>(link)).get();
  recent_link_->id = LinkId{created_link_count_};
  if (unindexed_links_.size() > unindexed_links_max) {
    indexes_ = std::make_unique<Indexes>();
  }
  if (indexes_) {
    for (auto& entry : std::exchange(unindexed_links_, {})) {
      index_link(std::move(entry));
    }
  }
  return *recent_link_;
}

std::vector<const Link*> LinkSet::list_links() const {
  std::vector<const Link*> links;
  const auto append_link = [&](const std::unique_ptr<Link>& link) { links.push_back(link.get()); };
  std::ranges::for_each(unindexed_links_, append_link);
  if (indexes_) {
    std::ranges::for_each(indexes_->by_id, append_link);
  }
  return links;
}

void LinkSet::erase_links(absl::FunctionRef<bool(const Link&)> predicate) {
  recent_link_ = nullptr;
  if (indexes_) {
    erase_indexed_links(predicate);
    return;
  }
  const auto erased =
      std::ranges::remove_if(unindexed_links_, [&](const auto& link) { return predicate(*link); });
  unindexed_links_.erase(erased.begin(), erased.end());
  unindexed_links_.shrink_to_fit();
}

void LinkSet::erase_indexed_links(absl::FunctionRef<bool(const Link&)> predicate) {
  for (PrefetchBatch batch; const auto& link : indexes_->by_id) {
    batch.add_object(&link->receive_time);
  }
  absl::erase_if(indexes_->by_id, [&](const std::unique_ptr<Link>& link) {
    if (!predicate(*link)) {
      return false;
    }
    (link->is_initiator ? indexes_->initiated : indexes_->accepted).erase(link->connection_id);
    if (link->is_initiator) {
      indexes_->initiated_by_address.erase(link->remote.address);
    }
    return true;
  });
  if (auto& links = indexes_->by_id; links.size() <= unindexed_links_max) {
    while (!links.empty()) {
      unindexed_links_.push_back(std::move(links.extract(links.begin()).value()));
    }
    std::ranges::sort(unindexed_links_, {}, &Link::id);
    indexes_.reset();
    return;
  }
  shrink_if_sparse(indexes_->by_id);
  shrink_if_sparse(indexes_->initiated_by_address);
  shrink_if_sparse(indexes_->initiated);
  shrink_if_sparse(indexes_->accepted);
}

void LinkSet::start_handshake(Link& link, ConnectionId connection_id) {
  link.state = Link::State::awaiting_cookie;
  link.connection_id = connection_id;
  link.hello_count = 0;
  link.is_anonymous = false;
  if (indexes_) {
    indexes_->initiated.insert(&link);
  }
}

void LinkSet::reset_link(Link& link) {
  link.state = Link::State::idle;
  if (indexes_) {
    indexes_->initiated.erase(link.connection_id);
  }
}

void LinkSet::reset_initiated_links(absl::FunctionRef<bool(const Link&)> predicate) {
  const auto reset_if_initiated = [&](const std::unique_ptr<Link>& link) {
    if (link->is_initiator && link->has_presented_credentials() && predicate(*link)) {
      reset_link(*link);
    }
  };
  std::ranges::for_each(unindexed_links_, reset_if_initiated);
  if (indexes_) {
    std::ranges::for_each(indexes_->by_id, reset_if_initiated);
  }
}

Link* LinkSet::search_links(auto index, const auto& key, const auto& is_match) const {
  if (!indexes_) {
    const auto* link =
        std::ranges::find_if(unindexed_links_, [&](const auto& entry) { return is_match(*entry); });
    return link == unindexed_links_.end() ? nullptr : link->get();
  }
  const auto& table = *indexes_.*index;
  const auto entry = table.find(key);
  if (entry == table.end()) {
    return nullptr;
  }
  recent_link_ = std::to_address(*entry);
  prefetch_object(recent_link_);
  return recent_link_;
}

Link* LinkSet::find_link(LinkId id) const {
  if (recent_link_ != nullptr && recent_link_->id == id) {
    return recent_link_;
  }
  return search_links(&Indexes::by_id, id, [&](const Link& link) { return link.id == id; });
}

Link* LinkSet::find_initiated_link(const Address& address) const {
  return search_links(&Indexes::initiated_by_address, address, [&](const Link& link) {
    return link.is_initiator && link.remote.address == address;
  });
}

Link* LinkSet::find_initiated_link(ConnectionId connection_id) const {
  return search_links(&Indexes::initiated, connection_id, [&](const Link& link) {
    return link.is_initiator && link.state != Link::State::idle &&
           link.connection_id == connection_id;
  });
}

Link* LinkSet::find_accepted_link(ConnectionId connection_id) const {
  return search_links(&Indexes::accepted, connection_id, [&](const Link& link) {
    return !link.is_initiator && link.connection_id == connection_id;
  });
}

const Link* LinkSet::prefetch_link(int depth, bool is_initiator, ConnectionId connection_id,
                                   PrefetchBatch& batch) const {
  if (!indexes_) {
    return nullptr;
  }
  const auto& table = is_initiator ? indexes_->initiated : indexes_->accepted;
  if (depth == 0) {
    batch.add_slot(table, connection_id);
  } else if (depth == 1) {
    table.contains(PrefetchKey<ConnectionId>{connection_id, batch});
  } else if (const auto entry = table.find(connection_id); entry != table.end()) {
    return *entry;
  }
  return nullptr;
}

void LinkSet::prefetch_links(PrefetchBatch& batch) const {
  if (indexes_) {
    batch.add_object(indexes_.get());
    return;
  }
  for (const auto& link : unindexed_links_) {
    batch.add_object(link.get());
  }
}

}  // namespace cedarline::link
