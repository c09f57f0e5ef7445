#include "peer/session/list_reader.hpp"

#include <deque>

#include "peer/session/errors.hpp"
#include "peer/session/list_prefixes.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/tunnel_rate.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// The longest lists then take 11 round trips, and one window fits a default socket buffer.
constexpr std::size_t outstanding_page_count_max = 48;
/// A page also holds the access to its contacts, which changes without the list's version.
constexpr Duration page_set_idle_timeout = 30s;

/// A tunnel drops what exceeds its rate. The rest of that rate is left for calls.
constexpr double tunnel_share = 0.8;
constexpr Rate tunnelled_page_rate{
    tunnel_share * directory::tunnel_link_rate.units_per_second / directory::envelope_size_max,
    tunnel_share* directory::tunnel_link_rate.burst_units / directory::envelope_size_max};

/// Apart from this session, only a loss of data and the removal of deleted contacts change the
/// lists.
using ListOrigin = std::pair<std::uint32_t, std::uint32_t>;
using ListVersion = std::pair<ListOrigin, std::uint32_t>;

ListVersion get_version(const proto::Response& page) {
  return {{page.epoch_floor(), page.own_access().purge_count()}, page.own_access().list_version()};
}

}  // namespace

struct ListReader::Read {
  TimePoint deadline;
  DirectoryResponseCallback callback;
  /// The first page gives the version and the sizes of the lists.
  std::deque<std::size_t> unsent_indexes{0};
  std::size_t outstanding_count = 0;
  bool is_paused = false;
};

struct ListReader::PageSet {
  struct Page {
    proto::PageRequest request;
    std::optional<proto::Response> response;
  };

  PageSet(const proto::Response& first_page, ListPrefixes known_prefixes)
      : version(get_version(first_page)), prefixes(std::move(known_prefixes)), pages(1) {
    add_pages(false, std::max(directory::contacts_per_page, prefixes.get_size(false)),
              std::min<std::size_t>(first_page.contact_count(), contacts_max));
    add_pages(true, prefixes.get_size(true),
              std::min<std::size_t>(first_page.blocked_count(), directory::block_list_size_max));
  }

  void add_pages(bool is_block_list, std::size_t offset, std::size_t list_size) {
    for (; offset < list_size; offset += directory::get_page_size(is_block_list)) {
      proto::PageRequest& request = pages.emplace_back().request;
      request.set_is_block_list(is_block_list);
      request.set_offset(offset);
    }
  }

  bool has_version_of(const proto::Response& page) const { return get_version(page) == version; }

  bool try_store_page(TimePoint now, std::size_t index, proto::Response page) {
    if (pages.empty() || !has_version_of(page)) {
      return false;
    }
    pages[index].response = std::move(page);
    update_time = now;
    return true;
  }

  /// Discards the pages after a missing one, whose offsets a change would shift.
  void move_pages_to_prefixes() {
    for (const bool is_block_list : {false, true}) {
      for (const Page& page : pages) {
        if (page.request.is_block_list() != is_block_list) {
          continue;
        }
        if (!page.response) {
          break;
        }
        prefixes.append_page(*page.response);
      }
    }
    pages.clear();
  }

  proto::Response merge_pages() {
    proto::Response merged;
    for (const Page& page : pages) {
      merged.MergeFrom(page.response.value());
    }
    if (prefixes.get_size(false) + prefixes.get_size(true) > 0) {
      prefixes.append_page(merged);
      prefixes.replace_entries(merged);
    }
    return merged;
  }

  ListVersion version;
  ListPrefixes prefixes;
  /// Empty from a change until the next first page.
  std::vector<Page> pages;
  TimePoint update_time;
};

void ListReader::start_read(TimePoint now, TimePoint deadline, DirectoryResponseCallback callback) {
  read_ = std::make_shared<Read>(Read{deadline, std::move(callback)});
  request_pages(now);
}

void ListReader::continue_read(TimePoint now, proto::Response first_page, TimePoint deadline,
                               DirectoryResponseCallback callback) {
  read_ = std::make_shared<Read>(Read{deadline, std::move(callback), {}, 1});
  handle_page(now, 0, std::move(first_page));
}

void ListReader::handle_changes(const proto::ListChanges& changes, const proto::Response* result) {
  if (page_set_) {
    page_set_->move_pages_to_prefixes();
    page_set_->prefixes.apply_changes(changes, result);
  }
}

void ListReader::request_pages(TimePoint now) {
  while (!read_->is_paused && !read_->unsent_indexes.empty() &&
         read_->outstanding_count < outstanding_page_count_max) {
    if (channel_.is_tunnelled() && !tunnel_limiter_.try_consume(now, tunnelled_page_rate)) {
      schedule_requests(now + from_seconds(1 / tunnelled_page_rate.units_per_second));
      return;
    }
    request_page(now, read_->unsent_indexes.front());
    read_->unsent_indexes.pop_front();
  }
}

void ListReader::request_page(TimePoint now, std::size_t index) {
  proto::SessionRequest request;
  *request.mutable_get_page() = index == 0 ? proto::PageRequest() : page_set_->pages[index].request;
  ++read_->outstanding_count;
  channel_.send_request(
      now, std::move(request), std::min(read_->deadline, now + command_timeout),
      [this, index, read = std::weak_ptr(read_), weak_set = std::weak_ptr(page_set_)](
          TimePoint now, Result<proto::Response> result) {
        if (!read.expired()) {
          handle_page(now, index, std::move(result));
        } else if (const auto page_set = weak_set.lock(); page_set && result) {
          page_set->try_store_page(now, index, std::move(*result));
        }
      });
}

void ListReader::schedule_requests(TimePoint time) {
  if (std::exchange(read_->is_paused, true)) {
    return;
  }
  timers_.schedule_callback(std::min(time, read_->deadline),
                            [this, read = std::weak_ptr(read_)](TimePoint now) {
                              if (read.expired()) {
                                return;
                              }
                              read_->is_paused = false;
                              if (now < read_->deadline) {
                                request_pages(now);
                              } else {
                                finish_read(now, make_directory_error(ErrorCode::unavailable));
                              }
                            });
}

void ListReader::handle_first_page(TimePoint now, proto::Response response) {
  const bool is_recent = page_set_ && now <= page_set_->update_time + page_set_idle_timeout;
  if (is_recent && page_set_->pages.empty() &&
      page_set_->version.first == get_version(response).first) {
    page_set_ = std::make_shared<PageSet>(response, std::move(page_set_->prefixes));
  } else if (!is_recent || !page_set_->has_version_of(response)) {
    page_set_ = std::make_shared<PageSet>(response, ListPrefixes());
  }
  page_set_->try_store_page(now, 0, std::move(response));
  for (std::size_t index = 0; index < page_set_->pages.size(); ++index) {
    if (!page_set_->pages[index].response) {
      read_->unsent_indexes.push_back(index);
    }
  }
}

void ListReader::handle_page(TimePoint now, std::size_t index, Result<proto::Response> result) {
  --read_->outstanding_count;
  if (!result && result.error().code == ErrorCode::rate_limited) {
    // retry_after is the time for one request.
    read_->unsent_indexes.push_back(index);
    schedule_requests(now + std::max<Duration>(result.error().retry_after, 1ms) *
                                static_cast<int>(outstanding_page_count_max));
    return;
  }
  if (!result) {
    finish_read(now, std::move(result));
    return;
  }
  if (index == 0) {
    handle_first_page(now, std::move(*result));
  } else if (!page_set_->try_store_page(now, index, std::move(*result))) {
    finish_read(now, make_error(ErrorCode::unavailable,
                                "the contact list changed while it was read", default_retry_after));
    return;
  }
  if (read_->outstanding_count > 0 || !read_->unsent_indexes.empty()) {
    request_pages(now);
    return;
  }
  proto::Response merged = page_set_->merge_pages();
  page_set_.reset();
  finish_read(now, std::move(merged));
}

void ListReader::finish_read(TimePoint now, Result<proto::Response> result) {
  const DirectoryResponseCallback callback = std::move(read_->callback);
  read_.reset();
  callback(now, std::move(result));
}

}  // namespace cedarline::peer
