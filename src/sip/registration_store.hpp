#pragma once

#include <filesystem>
#include <optional>

#include "audio/file_worker.hpp"
#include "sip/gateway_config.hpp"

namespace cedarline::sip {

struct Registration {
  std::string contact;
  /// A phone keeps it until it restarts (RFC 3261, section 10.2).
  std::string call_id;
  Address source;
  TimePoint expiry_time;
  TimePoint keepalive_time;
};

/// Keeps each phone's registration in USER.registration, so that the phone can be called after a
/// restart of the gateway. A write may be lost, because the phone repeats its registration.
class RegistrationStore {
 public:
  static constexpr std::chrono::seconds lifetime_max = 120s;

  explicit RegistrationStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Returns nothing if the file is absent, damaged or expired, or if the phone's credentials have
  /// changed. It waits for the disk.
  std::optional<Registration> load_registration(TimePoint now, const UserAgentConfig& phone) const;
  /// It does not wait for the disk.
  void store_registration(TimePoint now, const UserAgentConfig& phone,
                          const std::optional<Registration>& registration);

 private:
  std::filesystem::path get_path(const UserAgentConfig& phone) const {
    return directory_ / (phone.lines.front().account.user + ".registration");
  }

  const std::filesystem::path directory_;
  audio::FileWorker writer_;
};

}  // namespace cedarline::sip
