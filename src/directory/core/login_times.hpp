#pragma once

#include <optional>

#include "base/ids.hpp"
#include "directory/core/log_entry.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {

/// When each user gave the command for their latest password sign-in.
class LoginTimes {
 public:
  struct Login {
    /// As in SignInCommand.
    LogDate date;
    /// 0 if it is not known, as in a log of version 0.2.
    std::uint64_t installation_id = 0;
    std::uint16_t date_error_ms = 0;
    /// The date is that of a suspension, which has ended the login.
    bool is_suspension = false;
  };

  explicit LoginTimes(KeyValueStore& store) : store_(store) {}

  void record_login(UserId user, const LogDate& date, std::uint64_t installation_id,
                    std::uint16_t date_error_ms = 0) {
    wire::Writer value;
    value.write(format_version, date.time.count());
    // An entry of an earlier release must store the same bytes on every replica.
    if (date.era != 0 || installation_id != 0 || date_error_ms != 0) {
      value.write(date.era);
    }
    if (installation_id != 0 || date_error_ms != 0) {
      value.write(installation_id);
    }
    if (date_error_ms != 0) {
      value.write(date_error_ms);
    }
    store_.put_value(encode_key(user), value.get_view());
  }

  void record_suspension(UserId user, const LogDate& date) {
    store_.put_value(encode_key(user), wire::Writer()
                                           .write(format_version, date.time.count(), date.era,
                                                  /*installation_id=*/std::uint64_t{0},
                                                  /*date_error_ms=*/std::uint16_t{0},
                                                  /*is_suspension=*/std::uint8_t{1})
                                           .get_view());
  }

  void erase_date(UserId user) { store_.erase_value(encode_key(user)); }

  /// Returns 0 if it is not known.
  std::uint64_t find_installation_id(UserId user) const {
    return find_login(user).value_or(Login()).installation_id;
  }

  std::optional<Login> find_login(UserId user) const {
    const auto value = store_.get_value(encode_key(user));
    if (!value) {
      return std::nullopt;
    }
    wire::Reader reader = open_versioned_value(*value, "a login time");
    const Duration time(reader.read<Duration::rep>());
    return Login{{reader.read<ClockEra>(), time},
                 reader.read<std::uint64_t>(),
                 reader.read<std::uint16_t>(),
                 reader.read<std::uint8_t>() != 0};
  }

 private:
  static StoreKey encode_key(UserId user) {
    return encode_store_key(KeyPrefix::login_time, to_underlying(user));
  }

  KeyValueStore& store_;
};

}  // namespace cedarline::directory
