#pragma once

#include <algorithm>
#include <span>

#include "protocol/directory/plaintext.hpp"

namespace cedarline::directory {

/// Up to attachments_max supernode addresses, followed by zeros.
using LocationHint = ByteArray<attachments_max * wire::address_size>;

/// Takes the first attachments_max of `supernodes`.
inline LocationHint encode_hint(std::span<const Address> supernodes) {
  wire::Writer writer;
  for (const Address& address : supernodes.first(std::min(supernodes.size(), attachments_max))) {
    writer.write(address);
  }
  return wire::Reader(writer.pad_to(sizeof(LocationHint)).get_view()).read<LocationHint>();
}

/// Ignores what follows attachments_max addresses.
inline AddressSample decode_hint(ByteView hint) {
  AddressSample supernodes;
  for (wire::Reader reader(hint);
       reader.get_remaining_size() >= wire::address_size && supernodes.size() < attachments_max;) {
    if (const Address address = reader.read_address(); address != Address{}) {
      supernodes.push_back(address);
    }
  }
  return supernodes;
}

/// Appends the elements of `addresses` that `sample` lacks, up to sample_size_max.
inline void extend_sample(AddressSample& sample, std::span<const Address> addresses) {
  for (const Address& address : addresses) {
    if (sample.size() < sample_size_max && std::ranges::find(sample, address) == sample.end()) {
      sample.push_back(address);
    }
  }
}

}  // namespace cedarline::directory
