#include "peer/session/grant_list_reader.hpp"

#include "peer/session/errors.hpp"
#include "peer/session/list_conversion.hpp"
#include "protocol/directory/session_request.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// Three round trips. Longer lists could not arrive within the sign-in's deadline on a slow path.
constexpr std::size_t awaited_entries_max = 2304;
/// A tunnel's rate limit passes these within a second.
constexpr std::size_t tunnelled_entries_max = 256;

}  // namespace

GrantListReader::GrantListReader(DirectoryClient& client, TimerQueue& timers,
                                 const directory::SignInGrant& grant)
    : client_(client),
      reader_(*this, timers),
      key_{directory::DatagramType::session_request,
           directory::CredentialId{grant.certificate.claims.user, grant.session.id},
           grant.session.secret},
      epoch_(grant.epoch) {}

void GrantListReader::start_read(TimePoint now, ByteView first_page, TimePoint deadline,
                                 Callback callback) {
  const auto self = shared_from_this();
  deadline_ = deadline;
  callback_ = std::move(callback);
  if (auto page = wire::parse_message<proto::Response>(first_page); page && !first_page.empty()) {
    read_later_pages(now, std::move(*page));
    return;
  }
  proto::SessionRequest request;
  request.mutable_get_page();
  send_request(now, std::move(request), deadline,
               std::bind_front(&GrantListReader::read_later_pages, this));
}

void GrantListReader::read_later_pages(TimePoint now, Result<proto::Response> first_page) {
  if (!first_page) {
    finish_read(now, first_page);
  } else if (std::size_t{first_page->contact_count()} + first_page->blocked_count() >
             (is_tunnelled() ? tunnelled_entries_max : awaited_entries_max)) {
    std::exchange(callback_, {})(now, nullptr);
  } else {
    reader_.continue_read(now, std::move(*first_page), deadline_,
                          std::bind_front(&GrantListReader::finish_read, this));
  }
}

// After a refusal, the session's own read reports the cause, such as a newer login.
void GrantListReader::finish_read(TimePoint now, const Result<proto::Response>& result) {
  const Callback callback = std::exchange(callback_, {});
  if (result) {
    callback(now, std::make_shared<const overlay::ContactList>(convert_lists(now, *result)));
  } else if (result.error().code == ErrorCode::unavailable) {
    callback(now, tl::unexpected(result.error()));
  } else {
    callback(now, nullptr);
  }
}

void GrantListReader::send_request(TimePoint now, proto::SessionRequest request, TimePoint deadline,
                                   DirectoryResponseCallback callback) {
  request.set_epoch(to_underlying(epoch_));
  client_.send_request(now,
                       {.key = key_,
                        .plaintext = wire::serialize_message(request),
                        .reply_size_max = directory::get_reply_size_max(request),
                        .deadline = deadline,
                        .schedule = validation_schedule},
                       [reader = weak_from_this(), callback = std::move(callback)](
                           TimePoint time, const DirectoryAnswer& answer) {
                         const auto self = reader.lock();
                         if (!self) {
                           return;
                         }
                         if (answer.failure) {
                           callback(time, answer.get_error());
                         } else if (auto page = wire::parse_message<proto::Response>(answer.body)) {
                           callback(time, std::move(*page));
                         } else {
                           callback(time, make_directory_error(ErrorCode::unavailable));
                         }
                       });
}

}  // namespace cedarline::peer
