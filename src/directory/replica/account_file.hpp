// The input of `cedarline import`: one JSON object per line.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "directory/core/account_import.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::directory {

inline constexpr std::size_t account_line_size_max = std::size_t{1} << 20;

/// Hashes a `password` at `password_cost`. Throws InputError, which never quotes a secret.
ImportedAccount parse_account_line(std::string_view line,
                                   const crypto::PasswordCost& password_cost);

class AccountFile {
 public:
  AccountFile(std::filesystem::path path, const crypto::PasswordCost& password_cost);

  std::uint64_t get_account_count() const { return lines_.size(); }

  /// Thread-safe. Throws InputError with the file and the line.
  ImportedAccount read_account(std::uint64_t index) const;

 private:
  struct Line {
    std::int64_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t number = 0;
  };

  std::filesystem::path path_;
  crypto::PasswordCost password_cost_;
  runtime::Descriptor file_;
  std::vector<Line> lines_;
};

}  // namespace cedarline::directory
