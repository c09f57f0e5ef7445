#pragma once

#include <optional>

#include "base/ids.hpp"
#include "directory/core/log_entry.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {

/// When each user gave the command for their latest password sign-in. A date is late by at most the
/// round trip of the challenge that set it.
class LoginTimes {
 public:
  explicit LoginTimes(KeyValueStore& store) : store_(store) {}

  void record_login(UserId user, const LogDate& date) {
    wire::Writer value;
    value.write(format_version, date.time.count());
    // An entry of release 0.1, which had no eras, must store the same bytes on every replica.
    if (date.era != 0) {
      value.write(date.era);
    }
    store_.put_value(encode_key(user), value.get_view());
  }

  std::optional<LogDate> find_date(UserId user) const {
    const auto value = store_.get_value(encode_key(user));
    if (!value) {
      return std::nullopt;
    }
    wire::Reader reader = open_versioned_value(*value, "a login time");
    const Duration time(reader.read<Duration::rep>());
    return LogDate{reader.read<ClockEra>(), time};
  }

 private:
  static StoreKey encode_key(UserId user) {
    return encode_store_key(KeyPrefix::login_time, to_underlying(user));
  }

  KeyValueStore& store_;
};

}  // namespace cedarline::directory
