#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

/// Samples what a peer sends as a witness. It reads the datagrams, so the peer reports nothing.
class WitnessMeter {
 public:
  static bool is_from_witness(ByteView datagram);

  /// Returns the sample that ends before this datagram, if one is due.
  std::optional<record::WitnessSampled> add_datagram(TimePoint now, ByteView datagram);
  /// Returns whether the peer has lately sent as a witness.
  bool is_active(TimePoint now) const;

 private:
  TimePoint interval_start_ = no_deadline;
  record::WitnessSampled sample_;
};

}  // namespace cedarline::harness
