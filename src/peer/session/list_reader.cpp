#include "peer/session/list_reader.hpp"

#include <memory>

#include "directory/protocol/plaintext.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// The longest lists then take 11 round trips, and one window fits a default socket buffer.
constexpr std::size_t outstanding_page_count_max = 48;

/// Owned by the callbacks of its outstanding requests.
class ListReader : public std::enable_shared_from_this<ListReader> {
 public:
  ListReader(SessionChannel& channel, TimePoint deadline, DirectoryResponseCallback callback)
      : channel_(channel), deadline_(deadline), callback_(std::move(callback)), pages_(1) {}

  void request_pages(TimePoint now) {
    while (sent_count_ < std::min(pages_.size(), received_count_ + outstanding_page_count_max)) {
      const std::size_t index = sent_count_++;
      proto::SessionRequest request;
      *request.mutable_get_page() = pages_[index].request;
      channel_.send_request(
          now, std::move(request), std::min(deadline_, now + command_timeout),
          [reader = shared_from_this(), index](TimePoint now, Result<proto::Response> result) {
            reader->handle_page(now, index, std::move(result));
          });
    }
  }

 private:
  struct Page {
    proto::PageRequest request;
    proto::Response response;
  };

  void handle_page(TimePoint now, std::size_t index, Result<proto::Response> result) {
    if (!callback_) {
      return;
    }
    // Only a delayed write, whose outcome was unknown, can change the version during the read.
    if (result && index > 0 &&
        result->own_access().list_version() != pages_[0].response.own_access().list_version()) {
      result = make_error(ErrorCode::unavailable, "the contact list changed while it was read");
    }
    if (!result) {
      std::exchange(callback_, nullptr)(now, std::move(result));
      return;
    }
    if (index == 0) {
      add_pages(false, directory::contacts_per_page,
                std::min<std::size_t>(result->contact_count(), contacts_max));
      add_pages(true, 0, std::min<std::size_t>(result->blocked_count(), blocked_users_max));
    }
    pages_[index].response = std::move(*result);
    if (++received_count_ < pages_.size()) {
      request_pages(now);
      return;
    }
    proto::Response merged;
    for (const Page& page : pages_) {
      merged.MergeFrom(page.response);
    }
    callback_(now, std::move(merged));
  }

  void add_pages(bool is_block_list, std::size_t offset, std::size_t list_size) {
    for (; offset < list_size; offset += directory::get_page_size(is_block_list)) {
      proto::PageRequest& request = pages_.emplace_back().request;
      request.set_is_block_list(is_block_list);
      request.set_offset(offset);
    }
  }

  SessionChannel& channel_;
  TimePoint deadline_;
  /// Empty after a failure.
  DirectoryResponseCallback callback_;
  /// The first page gives the sizes of the lists.
  std::vector<Page> pages_;
  std::size_t sent_count_ = 0;
  std::size_t received_count_ = 0;
};

}  // namespace

void read_lists(TimePoint now, SessionChannel& channel, TimePoint deadline,
                DirectoryResponseCallback callback) {
  std::make_shared<ListReader>(channel, deadline, std::move(callback))->request_pages(now);
}

}  // namespace cedarline::peer
