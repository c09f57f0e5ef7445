#include "base/check.hpp"
#include "base/result.hpp"
#include "directory/replica/account_line.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  directory::ImportedAccount account;
  try {
    account = directory::parse_account_line(as_string_view({data, size})).account;
  } catch (const InputError&) {
    return 0;
  }
  CEDARLINE_CHECK(directory::parse_account_key(directory::encode_imported_account(account).key));
  return 0;
}
