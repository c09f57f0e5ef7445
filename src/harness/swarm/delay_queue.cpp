#include "harness/swarm/delay_queue.hpp"

#include <thread>

namespace cedarline::harness {

DelayQueue::DelayQueue(runtime::EventLoop& loop, ProcessRecorder& recorder)
    : recorder_(recorder), timer_(loop, [this](TimePoint now) {
        released_sockets_.clear();
        send_due_packets(now);
      }) {}

void DelayQueue::send_packet(TimePoint time, Socket socket, const Endpoint& destination,
                             ByteView datagram) {
  // Rounding down offsets the wait for the receiving shard's next tick.
  time = round_up_to_tick(time - Tick(1));
  packets_.emplace(time, Packet{std::move(socket), destination, to_bytes(datagram)});
  timer_.set_deadline(std::min(timer_.get_deadline(), time));
}

void DelayQueue::release_socket(Socket socket) {
  released_sockets_.push_back(std::move(socket));
  timer_.set_deadline(TimePoint{});
}

void DelayQueue::send_due_packets(TimePoint now) {
  auto entry = packets_.begin();
  for (; entry != packets_.end() && entry->first <= now; ++entry) {
    recorder_.add_action(now, entry->first);
    entry->second.socket->send(entry->second.destination, entry->second.datagram);
  }
  packets_.erase(packets_.begin(), entry);
  timer_.set_deadline(packets_.empty() ? no_deadline : packets_.begin()->first);
}

void DelayQueue::flush_packets(Duration timeout) {
  const TimePoint deadline = runtime::read_boot_clock() + timeout;
  while (!packets_.empty() && packets_.begin()->first <= deadline) {
    std::this_thread::sleep_for(packets_.begin()->first - runtime::read_boot_clock());
    send_due_packets(runtime::read_boot_clock());
  }
}

}  // namespace cedarline::harness
