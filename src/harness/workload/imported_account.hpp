#pragma once

#include "directory/core/account_import.hpp"
#include "harness/workload/population.hpp"

namespace cedarline::harness {

/// Returns the account of `user`, which is below population.accounts. Thread-safe.
/// Without `has_password` nobody can sign in to it, and it takes a quarter of the time.
directory::ImportedAccount make_imported_account(const Population& population,
                                                 const crypto::Suite& suite, UserIndex user,
                                                 bool has_password = true);

}  // namespace cedarline::harness
