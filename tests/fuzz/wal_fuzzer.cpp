#include <sstream>

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "directory/etcd/wal_writer.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline::directory::etcd;
  // Records with valid checksums, then arbitrary bytes.
  FuzzedDataProvider input(data, size);
  WalWriter writer;
  writer.add_record(WalRecord::CRC);
  while (input.ConsumeBool()) {
    const int type = input.ConsumeIntegralInRange<int>(WalRecord::Type_MIN, WalRecord::Type_MAX);
    writer.add_record(static_cast<WalRecord::Type>(type), input.ConsumeRandomLengthString());
  }
  const std::string bytes = writer.bytes + input.ConsumeRemainingBytesAsString();
  std::istringstream segment(bytes);
  WalScanner scanner;
  std::string repaired_bytes = bytes.substr(0, scanner.scan_segment(segment));

  repaired_bytes += scanner.encode_commit_record(scanner.get_last_position().index);
  std::istringstream repaired_segment(repaired_bytes);
  CEDARLINE_CHECK(WalScanner().scan_segment(repaired_segment) == repaired_bytes.size());
  return 0;
}
