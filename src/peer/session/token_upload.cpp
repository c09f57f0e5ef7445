#include "peer/session/token_upload.hpp"

#include <absl/strings/ascii.h>

#include "base/enum_names.hpp"
#include "peer/session/errors.hpp"
#include "protocol/directory/token.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

TokenUpload::TokenUpload(proto::PasswordRequest request, const std::string& token,
                         proto::TokenPurpose purpose, const directory::PasswordProof& proof)
    : request_(std::move(request)), token_(absl::StripAsciiWhitespace(token)) {
  proto::TokenRequest& part = *request_.mutable_use_token();
  part.set_purpose(purpose);
  part.set_proof(proof.data(), proof.size());
  part.set_size(token_.size());
}

Bytes TokenUpload::encode_next_request() {
  has_sent_last_part_ |= offset_ + directory::token_part_size >= token_.size();
  proto::PasswordRequest request = request_;
  request.mutable_use_token()->set_offset(offset_);
  request.mutable_use_token()->set_data(token_.substr(offset_, directory::token_part_size));
  return wire::serialize_message(request);
}

TokenUpload::Step TokenUpload::handle_reply(ByteView body) {
  const auto response = wire::parse_message<proto::Response>(body);
  if (!response || !response->has_token() ||
      response->token().error_code() >= enum_names<ErrorCode>.size()) {
    return {make_directory_error(ErrorCode::outcome_unknown)};
  }
  const proto::TokenResult& result = response->token();
  Step step{
      .admission_token =
          wire::Reader(as_byte_view(result.admission_token())).read<directory::AdmissionToken>()};
  if (result.has_next_offset()) {
    offset_ = std::min<std::size_t>(result.next_offset(), token_.size());
  } else if (result.has_error_code()) {
    const auto code = static_cast<ErrorCode>(result.error_code());
    step.outcome = result.error_message().empty() ? make_directory_error(code)
                                                  : make_error(code, result.error_message());
  } else {
    step.outcome = Epoch{response->epoch()};
  }
  return step;
}

}  // namespace cedarline::peer
