#include <sstream>

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "directory/etcd/wal.hpp"
#include "support/wal_writer.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline::directory::etcd;
  // Records with valid checksums, then arbitrary bytes.
  FuzzedDataProvider input(data, size);
  std::stringstream segment;
  WalWriter writer(segment);
  while (input.ConsumeBool()) {
    const int type = input.ConsumeIntegralInRange<int>(WalRecord::Type_MIN, WalRecord::Type_MAX);
    writer.write_record(static_cast<WalRecord::Type>(type), input.ConsumeRandomLengthString());
  }
  segment << input.ConsumeRemainingBytesAsString();

  WalScanner scanner;
  const std::uint64_t valid_size = scanner.scan_segment(segment);
  std::istringstream prefix(segment.str().substr(0, valid_size));
  WalScanner prefix_scanner;
  CEDARLINE_CHECK(prefix_scanner.scan_segment(prefix) == valid_size);
  CEDARLINE_CHECK(prefix_scanner.get_last_position() == scanner.get_last_position());
  return 0;
}
