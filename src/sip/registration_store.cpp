#include "sip/registration_store.hpp"

#include <ctime>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "config/values.hpp"
#include "crypto/suite.hpp"
#include "runtime/files.hpp"
#include "sip/sip_stack.hpp"

namespace cedarline::sip {
namespace {

std::string hash_credentials(const UserAgentConfig& phone) {
  return config::format_hex(crypto::get_sodium_suite().derive_key(
      {}, "cedarline registration", as_byte_view(phone.sip_user + "\n" + phone.sip_password)));
}

}  // namespace

// The file has six lines: the expiry in Unix seconds, the IP, the port, the Call-ID, the Contact
// and the hash of the credentials.
std::optional<Registration> RegistrationStore::load_registration(TimePoint now,
                                                                 const UserAgentConfig& phone) const
    try {
  const std::vector<std::string> lines =
      absl::StrSplit(runtime::read_file(get_path(phone), 2 * message_size_max).value_or(""), '\n');
  std::int64_t expiry = 0;
  std::uint32_t port = 0;
  if (lines.size() != 7 || lines[5] != hash_credentials(phone) ||
      !absl::SimpleAtoi(lines[0], &expiry) || !absl::SimpleAtoi(lines[2], &port) ||
      port > UINT16_MAX) {
    return std::nullopt;
  }
  const std::optional<std::uint32_t> ip = parse_ip(lines[1]);
  const std::int64_t unix_time = std::time(nullptr);
  // A later expiry is from before a step of the wall clock, and its age is unknown.
  if (!ip || expiry <= unix_time || expiry > unix_time + lifetime_max.count()) {
    return std::nullopt;
  }
  return Registration{.contact = lines[4],
                      .call_id = lines[3],
                      .source = {*ip, static_cast<std::uint16_t>(port)},
                      .expiry_time = now + std::chrono::seconds(expiry - unix_time),
                      .keepalive_time = now};
} catch (const std::system_error&) {
  return std::nullopt;
}

void RegistrationStore::store_registration(TimePoint now, const UserAgentConfig& phone,
                                           const std::optional<Registration>& registration) {
  const std::string text =
      registration
          ? fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n",
                        std::time(nullptr) + (registration->expiry_time - now) / 1s,
                        format_ip(registration->source.ip), registration->source.port,
                        registration->call_id, registration->contact, hash_credentials(phone))
          : "";
  writer_.post_operation([path = get_path(phone), text] {
    try {
      runtime::write_file_atomically(path, text, {.is_durable = false});
    } catch (const std::system_error&) {
      // On a full disk, the previous registration must not outlive its replacement.
      std::error_code error;
      std::filesystem::remove(path, error);
    }
  });
}

}  // namespace cedarline::sip
