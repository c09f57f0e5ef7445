// A conservative parallel discrete-event engine. Time advances in windows no longer than the
// shortest packet delay, so actors are independent within a window. Each actor's inputs have one
// order, (time, sender, send order), whatever the number of threads.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::harness {

using ActorIndex = std::uint32_t;

struct PacketHeader {
  Endpoint source;
  Address destination;
};

/// Shares no mutable state with other actors.
class Actor {
 public:
  virtual ~Actor() = default;
  virtual void handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) = 0;
  virtual void handle_timeout(TimePoint now) = 0;
  virtual TimePoint poll_timeout() const = 0;

  static constexpr int prefetch_depth_count = 3;
  /// Starts to load the state that is `depth` pointers away from the actor, before an input.
  virtual void prefetch_state(int /*depth*/) const {}
};

class Engine {
 public:
  /// Called on several threads at once.
  using ActorFactory = std::function<std::unique_ptr<Actor>(ActorIndex index)>;
  /// Called while no actor runs, when all events before `window_end` are done. False ends the run.
  using WindowCallback = std::function<bool(TimePoint window_end)>;

  /// `window` is also the least delay of a packet.
  Engine(ActorIndex actor_count, Duration window, std::size_t thread_count);
  ~Engine();

  /// Creates the actors and runs them from `start_time`. Rethrows an exception of any thread.
  /// The shard of the last actor starts first in each window, so the busiest actor belongs there.
  void run(TimePoint start_time, const ActorFactory& create_actor,
           const WindowCallback& finish_window);

  /// Called by `sender` while it handles an input.
  void send_packet(ActorIndex sender, ActorIndex receiver, Duration delay,
                   const PacketHeader& header, ByteView datagram);

  /// Called between windows: every actor gets a timeout at the start of the next one.
  void wake_all_actors();

  Duration get_window() const { return window_; }
  /// The actors of one shard never run at the same time.
  std::size_t get_shard_count() const { return shards_.size(); }
  std::size_t get_shard_index(ActorIndex actor) const { return actor % shards_.size(); }
  std::uint64_t get_event_count() const;

 private:
  class Shard;
  struct Outboxes;

  ActorIndex actor_count_;
  Duration window_;
  /// By thread.
  std::vector<Outboxes> outboxes_;
  std::int64_t window_index_ = 0;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace cedarline::harness
