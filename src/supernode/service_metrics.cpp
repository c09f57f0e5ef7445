#include "supernode/supernode.hpp"

namespace cedarline::supernode {

overlay::ServiceMetrics Supernode::read_metrics(TimePoint now) {
  overlay::ServiceMetrics metrics{.known_supernode_count = get_pool_size(now),
                                  .is_witness = witness_host_ && witness_host_->is_witness()};
  if (service_) {
    service_->read_metrics(now, metrics);
  }
  if (context_.uplink != nullptr) {
    metrics.sent_byte_count = context_.uplink->get_sent_byte_count();
    metrics.relayed_byte_count = context_.uplink->get_relayed_byte_count();
    metrics.shed_datagram_count = context_.uplink->get_shed_datagram_count();
  }
  return metrics;
}

}  // namespace cedarline::supernode
