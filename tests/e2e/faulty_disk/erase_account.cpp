// erase_account STORE_DIRECTORY USER_NAME
//
// Erases an account as a wrongly applied entry would, so that every checksum of the store is valid.
#include "crypto/user_name.hpp"
#include "directory/core/store_format.hpp"
#include "directory/store/rocks_store.hpp"

int main(int argument_count, char** arguments) try {
  using namespace cedarline;
  CEDARLINE_CHECK(argument_count == 3);
  directory::RocksStore store(arguments[1]);
  store.erase_value(directory::encode_store_key(
      directory::KeyPrefix::account, to_underlying(crypto::derive_user_id(arguments[2]))));
  store.commit_revision(store.get_revision());
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
