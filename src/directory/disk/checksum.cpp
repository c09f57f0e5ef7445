#include "directory/disk/checksum.hpp"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include "wire/codec.hpp"

namespace cedarline::directory {

std::uint32_t compute_crc32c(std::string_view data, std::uint32_t previous_crc) {
  // ISA-L only reads the buffer, and leaves both inversions to its caller.
  auto* const bytes = const_cast<std::uint8_t*>(as_byte_view(data).data());
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous_crc);
}

std::uint64_t compute_crc64(std::string_view data) {
  return crc64_ecma_refl(0, as_byte_view(data).data(), data.size());
}

void append_checksum(std::string& data) {
  data += as_string_view(wire::Writer().write(compute_crc32c(data)).get_view());
}

bool strip_checksum(std::string& data) {
  if (data.size() < sizeof(std::uint32_t)) {
    return false;
  }
  const std::size_t size = data.size() - sizeof(std::uint32_t);
  const auto expected_crc = wire::Reader(as_byte_view(data).subspan(size)).read<std::uint32_t>();
  data.resize(size);
  return compute_crc32c(data) == expected_crc;
}

}  // namespace cedarline::directory
