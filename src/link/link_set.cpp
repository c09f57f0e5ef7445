#include "link/link_set.hpp"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "base/prefetch.hpp"

namespace cedarline::link {
namespace {

/// A client's attachments, with the routers and relays of a call.
constexpr std::size_t unindexed_links_max = 12;
/// Indexes are rebuilt when they have this many slots for each link.
constexpr std::size_t slots_per_link_max = 3;

Address get_remote_address(const Link* link) { return link->remote.address; }

/// Hashes and compares links by `Projection`, so that a table's slot holds only the pointer.
template <auto Projection>
struct LinkKey {
  using is_transparent = void;
  using Key = std::decay_t<std::invoke_result_t<decltype(Projection), Link*>>;

  static Key get_key(const Link* link) { return std::invoke(Projection, link); }
  static Key get_key(const Key& key) { return key; }
  static Key get_key(const PrefetchKey<Key>& key) { return key.key; }
  std::size_t operator()(const auto& value) const { return absl::Hash<Key>()(get_key(value)); }
  bool operator()(const auto& first, const auto& second) const {
    return get_key(first) == get_key(second);
  }
  bool operator()(Link* const& link, const PrefetchKey<Key>& /*key*/) const {
    prefetch_object(link);
    return true;
  }
};

template <auto Projection>
using LinkIndex = absl::flat_hash_set<Link*, LinkKey<Projection>, LinkKey<Projection>>;

}  // namespace

struct LinkSet::Indexes {
  LinkIndex<&Link::id> by_id;
  LinkIndex<get_remote_address> initiated_by_address;
  LinkIndex<&Link::connection_id> initiated;
  LinkIndex<&Link::connection_id> accepted;
};

LinkSet::LinkSet() = default;
LinkSet::~LinkSet() = default;

void LinkSet::index_link(Link& link) {
  indexes_->by_id.insert(&link);
  if (!link.is_initiator) {
    indexes_->accepted.insert(&link);
    return;
  }
  indexes_->initiated_by_address.insert(&link);
  if (link.state != Link::State::idle) {
    indexes_->initiated.insert(&link);
  }
}

Link& LinkSet::add_link(const Link& link) {
  recent_link_ = links_.emplace_back(std::make_unique<Link>(link)).get();
  recent_link_->id = LinkId{++created_link_count_};
  if (indexes_) {
    index_link(*recent_link_);
  } else if (links_.size() > unindexed_links_max) {
    indexes_ = std::make_unique<Indexes>();
    for (const auto& entry : links_) {
      index_link(*entry);
    }
  }
  return *recent_link_;
}

void LinkSet::erase_links(absl::FunctionRef<bool(const Link&)> predicate) {
  const auto erased = std::ranges::remove_if(links_, [&](const std::unique_ptr<Link>& link) {
    if (!predicate(*link)) {
      return false;
    }
    if (indexes_) {
      indexes_->by_id.erase(link->id);
      (link->is_initiator ? indexes_->initiated : indexes_->accepted).erase(link->connection_id);
      if (link->is_initiator) {
        indexes_->initiated_by_address.erase(link->remote.address);
      }
    }
    return true;
  });
  if (erased.empty()) {
    return;
  }
  recent_link_ = nullptr;
  links_.erase(erased.begin(), erased.end());
  if (links_.size() <= unindexed_links_max) {
    links_.shrink_to_fit();
    indexes_.reset();
  } else if (indexes_->by_id.capacity() > slots_per_link_max * links_.size()) {
    links_.shrink_to_fit();
    // A copy of a hash table has the least capacity for its size.
    indexes_ = std::make_unique<Indexes>(*indexes_);
  }
}

void LinkSet::start_handshake(Link& link, ConnectionId connection_id) {
  link.state = Link::State::awaiting_cookie;
  link.connection_id = connection_id;
  link.hello_count = 0;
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

void LinkSet::reset_initiated_links() {
  for (const auto& link : links_) {
    if (link->is_initiator && link->has_presented_credentials()) {
      reset_link(*link);
    }
  }
}

Link* LinkSet::search_links(auto index, const auto& key, const auto& is_match) const {
  if (!indexes_) {
    const auto* link =
        std::ranges::find_if(links_, [&](const auto& entry) { return is_match(*entry); });
    return link == links_.end() ? nullptr : link->get();
  }
  const auto& table = *indexes_.*index;
  const auto entry = table.find(key);
  if (entry == table.end()) {
    return nullptr;
  }
  prefetch_object(*entry);
  return recent_link_ = *entry;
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

const Link* LinkSet::prefetch_link(int depth, bool is_initiator, ConnectionId connection_id) const {
  if (!indexes_) {
    return nullptr;
  }
  const auto& table = is_initiator ? indexes_->initiated : indexes_->accepted;
  if (depth == 0) {
    table.prefetch(connection_id);
  } else if (depth == 1) {
    table.contains(PrefetchKey<ConnectionId>{connection_id});
  } else if (const auto entry = table.find(connection_id); entry != table.end()) {
    return *entry;
  }
  return nullptr;
}

void LinkSet::prefetch_links() const {
  if (indexes_) {
    prefetch_object(indexes_.get());
    return;
  }
  for (const auto& link : links_) {
    prefetch_object(link.get());
  }
}

}  // namespace cedarline::link
