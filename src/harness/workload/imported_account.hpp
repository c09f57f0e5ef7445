#pragma once

#include "directory/core/account_import.hpp"
#include "harness/workload/population.hpp"

namespace cedarline::harness {

/// Returns the account of `user`, which is below population.accounts. Thread-safe.
directory::ImportedAccount make_imported_account(const Population& population,
                                                 const crypto::Suite& suite, UserIndex user);

}  // namespace cedarline::harness
