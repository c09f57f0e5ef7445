// The input of `cedarline import`: one account per line.
#pragma once

#include <filesystem>
#include <functional>
#include <ostream>
#include <vector>

#include "directory/replica/account_line.hpp"
#include "overlay/config.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::directory {

class AccountFile {
 public:
  /// Checks the whole file on all cores, before any password is hashed. Writes one message to
  /// `problems` for each bad line, repeated user and listed user without an account. Then throws
  /// InputError if there was any, other than a listed user that `drops_unknown_users` permits.
  AccountFile(std::filesystem::path path, overlay::NetworkConfig network, bool drops_unknown_users,
              std::ostream& problems);

  std::uint64_t get_account_count() const { return lines_.size(); }

  /// Thread-safe.
  ImportedAccount read_account(std::uint64_t index) const;

 private:
  struct Line {
    std::int64_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t number = 0;
  };
  /// Returns the problems of the line with this index. Called from many threads.
  using LineCheck = std::function<std::vector<std::string>(std::size_t index)>;

  void index_lines();
  AccountLine read_line(std::size_t index) const;
  /// Each returns the number of problems that it has written, in order of line.
  std::size_t check_lines(const LineCheck& check_line, std::ostream& problems) const;
  std::size_t collect_users(std::ostream& problems);
  std::vector<std::string> describe_unknown_users(std::size_t index) const;
  std::vector<UserId> select_known_users(const std::vector<std::string>& names) const;

  std::filesystem::path path_;
  overlay::NetworkConfig network_;
  runtime::Descriptor file_;
  std::vector<Line> lines_;
  /// Sorted.
  std::vector<UserId> users_;
};

}  // namespace cedarline::directory
