#include "peer/presence/own_record.hpp"

#include <algorithm>

#include "crypto/key_chain.hpp"
#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

/// A watcher's record is older than these only if it is late by half the bound anyway.
constexpr std::size_t history_size_max = presence_lag_max / 2 / key_adoption_interval_min;

}  // namespace

std::uint64_t compute_key_proof(const overlay::PresenceKey& key, UserId watcher) {
  wire::Writer message;
  message.write_bytes(as_byte_view("key proof")).write(watcher);
  return crypto::compute_short_tag(key.key, message.get_view());
}

void OwnRecord::start_session(const std::optional<OwnAccess>& access) {
  *this = {};
  latest_access_ = adopted_access_ = access;
}

bool OwnRecord::set_access(TimePoint now, const OwnAccess& access) {
  // List versions are comparable only under one floor.
  if (latest_access_ && latest_access_->epoch_floor != access.epoch_floor) {
    history_.reset();
    adopted_access_.reset();
  }
  // Before the adopted key is replaced, the grants that follow must be told from earlier ones.
  if (adopted_access_ && history_->keys.empty() && adopted_access_->key.key != access.key.key &&
      adopted_access_->list_version == latest_access_->list_version) {
    history_.get_mutable().keys.push_back(*adopted_access_);
  }
  latest_access_ = access;
  has_accepted_proof_ = false;
  return handle_timeout(now);
}

bool OwnRecord::set_presence(Presence presence) {
  latest_presence_ = presence;
  return !is_deferred() && std::exchange(adopted_presence_, presence) != presence;
}

bool OwnRecord::handle_timeout(TimePoint now) {
  return (!is_deferred() || now >= next_adoption_time_) && latest_access_ && adopt_latest(now);
}

bool OwnRecord::adopt_latest(TimePoint now) {
  if (is_deferred()) {
    next_adoption_time_ = now + key_adoption_interval_min;
    History& history = history_.get_mutable();
    history.keys.push_back(*latest_access_);
    if (history.keys.size() > history_size_max) {
      history.keys.erase(history.keys.begin());
    }
    std::erase_if(history.grant_versions, [&](const auto& grant) {
      return grant.second <= history.keys.front().list_version;
    });
  }
  const bool is_changed = !adopted_access_ ||
                          adopted_access_->list_version != latest_access_->list_version ||
                          adopted_access_->key.key != latest_access_->key.key;
  adopted_access_ = latest_access_;
  return std::exchange(adopted_presence_, latest_presence_) != latest_presence_ || is_changed;
}

void OwnRecord::fill_record_body(const crypto::Suite& suite, const Version& version,
                                 std::uint32_t list_version, ChangeTags tags,
                                 RecordBody& body) const {
  if (adopted_presence_ == Presence::invisible) {
    body.key_version = invisible_key_version;
    return;
  }
  body.list_version = adopted_access_ ? adopted_access_->list_version : list_version;
  if (const std::uint32_t later_count = list_version - body.list_version;
      later_count < tags.size()) {
    std::copy(tags.begin() + later_count, tags.end(), body.change_tags.begin());
  }
  // Until the list has been read the record only locates the user: the key is missing, or a removed
  // contact may hold it.
  if (adopted_access_) {
    encrypt_presence(suite, adopted_access_->key, version, adopted_presence_, body);
  } else {
    body.key_version = no_key_version;
  }
}

void OwnRecord::record_grant(UserId watcher) {
  if (!history_->keys.empty()) {
    history_.get_mutable().grant_versions[watcher] = latest_access_->list_version;
  }
}

void OwnRecord::record_unknown_grants() { history_.reset(); }

std::array<overlay::PresenceKey, 2> OwnRecord::select_keys(UserId watcher,
                                                           std::uint32_t key_version) const {
  const auto grant = history_->grant_versions.find(watcher);
  const std::uint32_t first_version = grant != history_->grant_versions.end() ? grant->second : 0;
  std::array keys{latest_access_->key, latest_access_->key};
  std::size_t count = 0;
  for (const OwnAccess& access : history_->keys) {
    if (count < keys.size() && access.key.version >= key_version &&
        access.list_version >= first_version) {
      keys.at(count++) = access.key;
    }
  }
  return keys;
}

bool OwnRecord::accept_key_proof(TimePoint now, UserId watcher, std::uint64_t proof) {
  if (!latest_access_ || has_accepted_proof_) {
    return false;
  }
  const overlay::PresenceKey next{latest_access_->key.version,
                                  crypto::advance_key(latest_access_->key.key)};
  if (proof != compute_key_proof(next, watcher)) {
    return false;
  }
  has_accepted_proof_ = true;
  latest_access_->key = next;
  return handle_timeout(now);
}

bool OwnRecord::draw_local_key(TimePoint now, Random& random) {
  if (!latest_access_) {
    return false;
  }
  OwnAccess access = *latest_access_;
  access.key.key = random.draw_bytes<sizeof(crypto::ShortKey)>();
  return set_access(now, access);
}

bool OwnRecord::admit_unconfirmed_watcher(TimePoint now, Random& random, UserId watcher) {
  const std::uint32_t next_list_version = latest_access_->list_version + 1;
  return std::exchange(history_.get_mutable().grant_versions[watcher], next_list_version) !=
             next_list_version &&
         draw_local_key(now, random);
}

}  // namespace cedarline::presence
