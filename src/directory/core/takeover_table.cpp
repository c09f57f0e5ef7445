#include "directory/core/takeover_table.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// A device has one call, but its last permits may be of the 15 setups that lost to that call, and
/// of those that took their places before it rang.
constexpr std::size_t parties_max = 64;

enum class ItemType : std::uint8_t { call, login_epoch_takeover, takeover };

}  // namespace

TakeoverTable::TakeoverTable(KeyValueStore& store, const SessionTable& sessions) : store_(store) {
  const std::array prefix{to_underlying(KeyPrefix::takeover_record)};
  store.scan_prefix(prefix, [this](ByteView key, ByteView value) {
    current_.record_numbers.push_back(get_key_number(key));
    next_record_number_ = current_.record_numbers.back() + 1;
    load_record(value);
  });
  // The tag is not stored. If a later session exists, its own notice has one.
  for (Takeover& takeover : takeovers_) {
    if (const SessionRow* row = sessions.find_row(takeover.session.user);
        row != nullptr && row->get_epoch() == takeover.session.epoch) {
      takeover.session.login_tag = row->get_login_tag();
    }
  }
}

void TakeoverTable::load_record(ByteView value) {
  wire::Reader reader = open_versioned_value(value, "a takeover record");
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<ItemType>();
    const auto user = reader.read<UserId>();
    const auto party = reader.read<UserId>();
    if (type == ItemType::call) {
      current_.add_party(user, party);
    } else {
      erase_call(user, party);
      const Epoch epoch = type == ItemType::takeover ? reader.read<Epoch>()
                                                     : make_epoch(reader.read<std::uint32_t>());
      takeovers_.push_back({{user, epoch}, party, reader.read<LocationHint>()});
    }
  }
  check_stored_value(reader.is_valid(), "a takeover record");
}

bool TakeoverTable::Period::add_party(UserId user, UserId party) {
  const bool is_new = requesters.emplace(party, user).second;
  Parties& named = parties[user];
  if (!is_new) {
    named.erase(std::ranges::find(named, party));
  } else if (named.size() == parties_max) {
    erase_party(user, named.front());
  }
  named.push_back(party);
  return is_new;
}

void TakeoverTable::Period::erase_party(UserId user, UserId party) {
  if (requesters.erase({party, user}) > 0) {
    Parties& named = parties.at(user);
    named.erase(std::ranges::find(named, party));
  }
}

void TakeoverTable::record_call(UserId user, UserId party) {
  if (party != user && current_.add_party(user, party)) {
    append_values(unwritten_items_, ItemType::call, user, party);
  }
}

void TakeoverTable::erase_call(UserId user, UserId party) {
  for (Period* source : {&current_, &previous_}) {
    source->erase_party(user, party);
    source->erase_party(party, user);  // NOLINT(readability-suspicious-call-argument)
  }
}

std::vector<UserId> TakeoverTable::list_parties(UserId user) const {
  std::vector<UserId> parties;
  absl::btree_set<UserId> listed;
  const auto add_party = [&](UserId party) {
    if (listed.insert(party).second) {
      parties.push_back(party);
    }
  };
  for (const Period* source : {&current_, &previous_}) {
    if (const auto match = source->parties.find(user); match != source->parties.end()) {
      std::ranges::for_each(match->second, add_party);
    }
  }
  for (const Period* source : {&current_, &previous_}) {
    for (auto pair = source->requesters.lower_bound({user, UserId{}});
         pair != source->requesters.end() && pair->first == user; ++pair) {
      add_party(pair->second);
    }
  }
  return parties;
}

void TakeoverTable::record_takeover(const SessionTable& sessions,
                                    const ReplacementTable& replacements,
                                    const SessionRow& replaced, const SessionRow& row,
                                    std::optional<std::uint8_t> resume_proposer_index,
                                    bool has_certificate) {
  const NewSession session{row.user, row.get_epoch(), row.get_login_tag()};
  const std::vector<UserId> parties = list_parties(replaced.user);
  if (resume_proposer_index && parties.empty()) {
    // The new hint is a fresh sample of the pool.
    const AddressSample sample = decode_hint(row.hint);
    takeovers_.push_back({session, row.user, replaced.hint, resume_proposer_index,
                          sample.empty() ? Address{} : sample.back()});
    return;
  }
  add_stored_takeover({.session = session,
                       .recipient = replaced.user,
                       .hint = replaced.hint,
                       .has_parties = !parties.empty()},
                      has_certificate);
  for (const UserId party : parties) {
    if (const SessionRow* other = sessions.find_row(party);
        other != nullptr && replacements.has_served_session(*other)) {
      add_stored_takeover(
          {.session = session, .recipient = party, .hint = other->hint, .has_parties = true},
          has_certificate);
    }
    // This notice ends the call, so each request causes at most one, however many sign-ins follow.
    erase_call(replaced.user, party);
  }
}

// It is not stored: a replica that applies a log entry of version 0.2 must write what 0.2 wrote.
void TakeoverTable::record_login_after_sign_out(const SessionRow& row) {
  takeovers_.push_back(
      {.session = {row.user, row.get_epoch(), row.get_login_tag()}, .recipient = row.user});
}

void TakeoverTable::record_witnessed_party(const SessionRow& row, const SessionRow& party) {
  add_stored_takeover({.session = {row.user, row.get_epoch(), row.get_login_tag()},
                       .recipient = party.user,
                       .hint = party.hint,
                       .has_parties = true},
                      /*has_certificate=*/true);
}

void TakeoverTable::add_stored_takeover(const Takeover& takeover, bool has_certificate) {
  takeovers_.push_back(takeover);
  const NewSession& session = takeover.session;
  if (has_certificate) {
    append_values(unwritten_items_, ItemType::takeover, session.user, takeover.recipient,
                  session.epoch, takeover.hint);
  } else {
    append_values(unwritten_items_, ItemType::login_epoch_takeover, session.user,
                  takeover.recipient, get_login_epoch(session.epoch), takeover.hint);
  }
}

void TakeoverTable::start_period() {
  for (const std::uint64_t number : previous_.record_numbers) {
    store_.erase_value(encode_store_key(KeyPrefix::takeover_record, number));
  }
  previous_ = std::exchange(current_, {});
  // Growing by rehashes would hold the state's lock repeatedly.
  current_.parties.reserve(previous_.parties.size());
}

void TakeoverTable::persist_changes() {
  if (unwritten_items_.empty()) {
    return;
  }
  unwritten_items_.insert(unwritten_items_.begin(), format_version);
  current_.record_numbers.push_back(next_record_number_);
  store_.put_value(encode_store_key(KeyPrefix::takeover_record, next_record_number_++),
                   unwritten_items_);
  unwritten_items_.clear();
}

}  // namespace cedarline::directory
