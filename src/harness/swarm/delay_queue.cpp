#include "harness/swarm/delay_queue.hpp"

#include <thread>

namespace cedarline::harness {

DelayQueue::DelayQueue(runtime::EventLoop& loop, ProcessRecorder& recorder, Duration tick)
    : loop_(loop),
      recorder_(recorder),
      tick_(tick),
      timer_(loop, [this](TimePoint now) { handle_timeout(now); }) {}

void DelayQueue::send_packet(TimePoint time, Socket socket, const Endpoint& destination,
                             ByteView datagram) {
  // Rounding down offsets the wait for the receiver's next tick.
  time = round_down_to_tick(time, tick_);
  const auto [entry, is_new] = batches_.try_emplace(time);
  Batch& batch = entry->second;
  if (is_new) {
    std::swap(batch, spare_batch_);
    timer_.set_deadline(std::min(timer_.get_deadline(), time));
  }
  batch.packets.push_back({std::move(socket), destination, datagram.size()});
  batch.datagrams.insert(batch.datagrams.end(), datagram.begin(), datagram.end());
}

void DelayQueue::release_socket(Socket socket) {
  released_sockets_.push_back(std::move(socket));
  timer_.set_deadline(TimePoint{});
}

void DelayQueue::expedite_packets(TimePoint now) {
  if (timer_.get_deadline() <= now && !std::exchange(is_send_posted_, true)) {
    loop_.post([this] {
      is_send_posted_ = false;
      handle_timeout(runtime::read_boot_clock());
    });
  }
}

void DelayQueue::handle_timeout(TimePoint now) {
  released_sockets_.clear();
  send_due_packets(now);
}

void DelayQueue::send_due_packets(TimePoint now) {
  while (!batches_.empty() && batches_.begin()->first <= now) {
    auto& [time, batch] = *batches_.begin();
    ByteView datagrams = batch.datagrams;
    for (const Packet& packet : batch.packets) {
      recorder_.add_action(now, time);
      packet.socket->send(packet.destination, datagrams.first(packet.size));
      datagrams = datagrams.subspan(packet.size);
    }
    batch.packets.clear();
    batch.datagrams.clear();
    spare_batch_ = std::move(batch);
    batches_.erase(batches_.begin());
  }
  timer_.set_deadline(batches_.empty() ? no_deadline : batches_.begin()->first);
}

void DelayQueue::flush_packets(Duration timeout) {
  const TimePoint deadline = runtime::read_boot_clock() + timeout;
  while (!batches_.empty() && batches_.begin()->first <= deadline) {
    std::this_thread::sleep_for(batches_.begin()->first - runtime::read_boot_clock());
    send_due_packets(runtime::read_boot_clock());
  }
}

}  // namespace cedarline::harness
