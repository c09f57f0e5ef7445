#include "sip/digest_client.hpp"

#include <sofia-sip/sip_header.h>

#include <absl/strings/match.h>

namespace cedarline::sip {

DigestClient::DigestClient(const UserAgentConfig& user_agent)
    : user_agent_(user_agent), home_(static_cast<su_home_t*>(su_home_new(sizeof(su_home_t)))) {}

bool DigestClient::add_challenges(const sip_t& response) {
  if (user_agent_.sip_user.empty() || ++response_count_ > response_count_max) {
    return false;
  }
  bool is_updated = false;
  const auto add_headers = [&](const msg_auth_t* header, msg_hclass_t* credential_class,
                               auth_client_t*& clients) {
    for (; header != nullptr; header = header->au_next) {
      // Sofia refuses a whole list for one challenge with an unknown algorithm.
      msg_auth_t single = *header;
      single.au_next = nullptr;
      // The scheme Basic would send the password itself.
      is_updated |= single.au_scheme != nullptr &&
                    absl::EqualsIgnoreCase(single.au_scheme, "Digest") &&
                    auc_challenge(&clients, home_.get(), &single, credential_class) > 0;
    }
    auc_all_credentials(&clients, "Digest", nullptr, user_agent_.sip_user.c_str(),
                        user_agent_.sip_password.c_str());
  };
  add_headers(response.sip_proxy_authenticate, sip_proxy_authorization_class, clients_[0]);
  add_headers(response.sip_www_authenticate, sip_authorization_class, clients_[1]);
  return is_updated;
}

std::array<msg_header_t*, 2> DigestClient::create_headers(const char* method,
                                                          const char* request_uri,
                                                          std::string_view body) {
  const url_t* url = url_make(home_.get(), request_uri);
  // With qop=auth-int, the digest covers it.
  const sip_payload_t* payload =
      body.empty()
          ? nullptr
          : sip_payload_create(home_.get(), body.data(), static_cast<isize_t>(body.size()));
  std::array<msg_header_t*, 2> headers{};
  for (std::size_t index = 0; url != nullptr && index < headers.size(); ++index) {
    auc_authorization_headers(&clients_.at(index), home_.get(), method, url, payload,
                              &headers.at(index));
  }
  return headers;
}

}  // namespace cedarline::sip
