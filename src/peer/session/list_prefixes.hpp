#pragma once

#include <array>
#include <map>

#include "base/ids.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::peer {

/// The start of each list, which unfinished reads have received before this session changed it.
/// Lists are sorted by user, so the size of a prefix is the offset at which its list continues.
class ListPrefixes {
 public:
  /// `page` must continue or overlap the prefixes, and show the present lists.
  void append_page(const directory::proto::Response& page);
  /// `result` is null if the outcome of `changes` is unknown.
  void apply_changes(const directory::proto::ListChanges& changes,
                     const directory::proto::Response* result);
  std::size_t get_size(bool is_block_list) const { return lists_[is_block_list ? 1 : 0].size(); }
  /// Replaces the entries of `response` by those of the prefixes.
  void replace_entries(directory::proto::Response& response) const;

 private:
  /// The contacts, then the blocked users, whose Access has only a name.
  std::array<std::map<UserId, directory::proto::Access>, 2> lists_;
};

}  // namespace cedarline::peer
