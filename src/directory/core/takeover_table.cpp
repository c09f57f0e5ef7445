#include "directory/core/takeover_table.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// A device has one call, but its last permit may be of a setup that lost to that call.
constexpr std::size_t parties_max = 4;

enum class ItemType : std::uint8_t { call, takeover };

}  // namespace

TakeoverTable::TakeoverTable(KeyValueStore& store) : store_(store) {
  const std::array prefix{to_underlying(KeyPrefix::takeover_record)};
  store.scan_prefix(prefix, [this](ByteView key, ByteView value) {
    current_.record_numbers.push_back(get_key_number(key));
    next_record_number_ = current_.record_numbers.back() + 1;
    load_record(value);
  });
}

void TakeoverTable::load_record(ByteView value) {
  wire::Reader reader = open_versioned_value(value, "a takeover record");
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<ItemType>();
    const auto user = reader.read<UserId>();
    const auto party = reader.read<UserId>();
    if (type == ItemType::call) {
      add_party(user, party);
      add_party(party, user);
    } else {
      takeovers_.push_back(
          {{user, reader.read<std::uint32_t>()}, party, reader.read<LocationHint>()});
    }
  }
  check_stored_value(reader.is_valid(), "a takeover record");
}

bool TakeoverTable::add_party(UserId user, UserId party) {
  Parties& parties = current_.parties[user];
  const auto* match = std::ranges::find(parties, party);
  const bool is_new = match == parties.end();
  if (!is_new || parties.size() == parties_max) {
    parties.erase(is_new ? parties.begin() : match);
  }
  parties.push_back(party);
  return is_new;
}

void TakeoverTable::record_call(UserId user, UserId party) {
  const bool is_new_for_user = add_party(user, party);
  if (add_party(party, user) || is_new_for_user) {
    append_values(unwritten_items_, ItemType::call, user, party);
  }
}

TakeoverTable::Parties TakeoverTable::list_parties(UserId user) const {
  Parties parties;
  for (const Period* source : {&current_, &previous_}) {
    if (const auto match = source->parties.find(user); match != source->parties.end()) {
      std::ranges::copy_if(match->second, std::back_inserter(parties), [&](UserId party) {
        return party != user && std::ranges::count(parties, party) == 0;
      });
    }
  }
  return parties;
}

void TakeoverTable::record_takeover(const SessionTable& sessions, const SessionRow& replaced,
                                    const SessionRow& row,
                                    std::optional<std::uint8_t> resume_proposer_index) {
  const NewSession session{row.user, row.epoch};
  const Parties parties = list_parties(replaced.user);
  if (resume_proposer_index && parties.empty()) {
    // The new hint is a fresh sample of the pool.
    const AddressSample sample = decode_hint(row.hint);
    takeovers_.push_back({session, row.user, replaced.hint, resume_proposer_index,
                          sample.empty() ? Address{} : sample.back()});
    return;
  }
  add_stored_takeover({session, replaced.user, replaced.hint});
  for (const UserId party : parties) {
    if (const SessionRow* other = sessions.find_row(party);
        other != nullptr && other->session_id != 0) {
      add_stored_takeover({session, party, other->hint});
    }
  }
}

void TakeoverTable::add_stored_takeover(const Takeover& takeover) {
  takeovers_.push_back(takeover);
  append_values(unwritten_items_, ItemType::takeover, takeover.session.user, takeover.recipient,
                takeover.session.epoch, takeover.hint);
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
