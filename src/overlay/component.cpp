#include "overlay/component.hpp"

#include "link/uplink_scheduler.hpp"

namespace cedarline::overlay {

std::uint32_t Context::get_uplink_kbps() const {
  return uplink != nullptr ? uplink->get_uplink_kbps() : config.supernode.uplink_kbps;
}

}  // namespace cedarline::overlay
