// The input is the values of a replica's store, as from a backup. They load, or are refused as
// corrupt or of an unknown format.
#include <fuzzer/FuzzedDataProvider.h>

#include "directory/core/replicated_state.hpp"
#include "directory/core/store_format.hpp"
#include "support/memory_key_value_store.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  using namespace cedarline;
  using enum directory::KeyPrefix;
  FuzzedDataProvider input(data, size);
  test::MemoryKeyValueStore store;
  while (input.remaining_bytes() > 0) {
    const auto prefix =
        input.PickValueInArray({account, epoch_floor, login_time, pool_snapshot, session_record});
    const std::uint64_t number = input.ConsumeBool() ? input.ConsumeIntegral<std::uint64_t>() : 0;
    const std::string value = input.ConsumeRandomLengthString();
    store.put_value(directory::encode_store_key(prefix, number), as_byte_view(value));
  }
  const directory::ReplicatedState state(TimePoint(1000s), store, 0, 3);
  state.get_accounts().find_account(UserId{});
  state.get_login_times().find_login(UserId{});
  SeededRandom random(1);
  state.get_pool().sample_supernodes(random);
  return 0;
} catch (const cedarline::InputError&) {
  return 0;
} catch (const cedarline::directory::CorruptStoreError&) {
  return 0;
}
