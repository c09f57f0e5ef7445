#include "harness/workload/witness_meter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/directory/datagram_type.hpp"
#include "protocol/directory/directive.hpp"
#include "protocol/witness/datagram_type.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration sample_interval_min = 10s;
constexpr Duration silence_max = 30s;
constexpr std::size_t ip_udp_header_size = 28;

}  // namespace

bool WitnessMeter::is_from_witness(ByteView datagram) {
  return directory::has_type(datagram, directory::DatagramType::witness_report) ||
         witness::open_datagram(datagram, witness::DatagramType::attestation);
}

std::optional<record::WitnessSampled> WitnessMeter::add_datagram(TimePoint now, ByteView datagram) {
  interval_start_ = std::min(interval_start_, now);
  std::optional<record::WitnessSampled> finished_sample;
  if (now - interval_start_ >= sample_interval_min) {
    sample_.interval_ms = (now - std::exchange(interval_start_, now)) / 1ms;
    finished_sample = std::exchange(sample_, {});
  }
  sample_.sent_bytes += ip_udp_header_size + datagram.size();
  if (const auto report = directory::parse_witness_report(datagram)) {
    sample_.floor_acknowledgement_count +=
        std::ranges::count(report->fences(), 0U, &directory::proto::FenceResult::wait_ms);
  }
  return finished_sample;
}

bool WitnessMeter::is_active(TimePoint now) const {
  return interval_start_ <= now && now < interval_start_ + sample_interval_min + silence_max;
}

}  // namespace cedarline::harness
