#pragma once

#include <optional>
#include <string>

#include "base/result.hpp"
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/messages.pb.h"
#include "protocol/directory/password.hpp"

namespace cedarline::peer {

/// The requests that present one token to the directory, a part in each.
class TokenUpload {
 public:
  struct Step {
    /// Set after the last part: the epoch that has replaced the user's session, or 0.
    std::optional<Result<Epoch>> outcome;
    /// Admits the next request.
    directory::AdmissionToken admission_token;
  };

  /// `request` lacks only the token. `proof` is that of the new password, or the one with which
  /// this device is about to sign in.
  TokenUpload(directory::proto::PasswordRequest request, const std::string& token,
              directory::proto::TokenPurpose purpose, const directory::PasswordProof& proof);

  Bytes encode_next_request();
  /// Whether the directory may have used the token.
  bool has_sent_last_part() const { return has_sent_last_part_; }
  Step handle_reply(ByteView body);

 private:
  directory::proto::PasswordRequest request_;
  std::string token_;
  std::size_t offset_ = 0;
  bool has_sent_last_part_ = false;
};

}  // namespace cedarline::peer
