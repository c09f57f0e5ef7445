#include "runtime/node_driver.hpp"

namespace cedarline::runtime {

NodeDriver::NodeDriver(EventLoop& loop, Node& node, SocketTransport* transport)
    : node_(node), transport_(transport), timer_(loop, [this](TimePoint now) {
        if (node_.poll_timeout() <= now) {
          node_.handle_timeout(now);
        }
        update_timer();
      }) {
  if (transport_ != nullptr) {
    transport_->set_receiver([this](TimePoint now, const ReceivedDatagram& datagram) {
      handle_datagram(now, datagram.source, datagram.bytes);
    });
  }
  update_timer();
}

NodeDriver::~NodeDriver() {
  if (transport_ != nullptr) {
    transport_->set_receiver(nullptr);
  }
}

void NodeDriver::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  node_.handle_datagram(now, source, datagram);
  update_timer();
}

// Most inputs postpone the deadline. Waking once too early is cheaper than requeueing each time.
void NodeDriver::update_timer() {
  timer_.set_deadline(std::min(timer_.get_deadline(), node_.poll_timeout()));
}

}  // namespace cedarline::runtime
