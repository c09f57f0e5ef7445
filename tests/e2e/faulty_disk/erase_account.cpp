// erase_account STORE_DIRECTORY USER_NAME [--as-entry]
//
// Erases an account, so that every checksum of the store is valid. With --as-entry, the store looks
// as if its last log entry had done that, so only another store can contradict it.
#include "crypto/user_name.hpp"
#include "directory/core/store_format.hpp"
#include "directory/store/rocks_store.hpp"

int main(int argument_count, char** arguments) try {
  using namespace cedarline;
  CEDARLINE_CHECK(argument_count == 3 || argument_count == 4);
  directory::RocksStore store(arguments[1]);
  store.erase_value(directory::encode_store_key(
      directory::KeyPrefix::account, to_underlying(crypto::derive_user_id(arguments[2]))));
  store.commit_revision(store.get_revision());
  if (argument_count == 4) {
    store.accept_unlogged_changes();
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
