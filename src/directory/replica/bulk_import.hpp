// Loads accounts into replicas that have been initialized but never started.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "directory/core/account_import.hpp"

namespace cedarline::directory {

inline constexpr std::uint64_t imported_accounts_max = 500'000'000;

/// Called from many threads, once for each index.
using AccountGenerator = std::function<ImportedAccount(std::uint64_t index)>;

/// Builds the store on all cores and gives each replica a copy. A replica that is left out
/// downloads it at its first start. Throws InputError for a bad or repeated account, and imports
/// nothing then.
void import_accounts(std::span<const std::filesystem::path> config_files,
                     std::uint64_t account_count, const AccountGenerator& generate_account);

}  // namespace cedarline::directory
