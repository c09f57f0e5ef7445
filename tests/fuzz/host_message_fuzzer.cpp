#include "base/check.hpp"
#include "harness/swarm/message_codec.hpp"
#include "harness/workload/test_workload.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline::harness;
  static const Workload workload =
      make_test_workload("[[event]]\nat = '1s'\nkind = 'rebind'\nfraction = 1.0");
  if (const auto message = decode_host_message(0, workload, {data, size})) {
    const std::string encoded = encode_host_message(0, *message);
    CEDARLINE_CHECK(decode_host_message(0, workload, cedarline::as_byte_view(encoded)));
  }
  return 0;
}
