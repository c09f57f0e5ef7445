#pragma once

#include <optional>

#include "base/ids.hpp"
#include "directory/core/storage.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {

/// When, in log time, each user gave the command for their latest password sign-in. It decides
/// whether a sign-in gets a challenge for the current generation when its first attempt got none,
/// or when another login has advanced the generation since.
class LoginTimes {
 public:
  explicit LoginTimes(KeyValueStore& store) : store_(store) {}

  void record_login(UserId user, Duration command_time) {
    wire::Writer value;
    store_.put_value(encode_key(user),
                     value.write(format_version, command_time.count()).get_view());
  }

  std::optional<Duration> find_command_time(UserId user) const {
    const auto value = store_.get_value(encode_key(user));
    if (!value) {
      return std::nullopt;
    }
    return Duration(open_versioned_value(*value, "a login time").read<Duration::rep>());
  }

 private:
  static StoreKey encode_key(UserId user) {
    return encode_store_key(KeyPrefix::login_time, to_underlying(user));
  }

  KeyValueStore& store_;
};

}  // namespace cedarline::directory
