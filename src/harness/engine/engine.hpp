// A conservative parallel discrete-event engine. Time advances in windows no longer than the
// shortest packet delay, so actors are independent within a window. Each actor's inputs have one
// order, (time, sender, send order), whatever the number of threads.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/prefetch.hpp"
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

  /// Actors of one kind run much the same code, so the engine runs them one after another.
  virtual std::uint8_t get_kind() const { return 0; }

  static constexpr int prefetch_depth_count = 7;
  /// At a lower depth, all inputs need the same state.
  static constexpr int input_prefetch_depth_min = 3;
  /// Starts to load the state that is `depth` pointers away from the actor, before the input of
  /// `datagram`, which is empty for a timeout. A depth that adds nothing to `batch` is the last.
  virtual void prefetch_state(int /*depth*/, ByteView /*datagram*/,
                              PrefetchBatch& /*batch*/) const {}
};

/// The times are elapsed real time.
struct EngineStatistics {
  std::uint64_t event_count = 0;
  /// Summed over all shards.
  Duration shard_time{};
  /// Summed over the slowest shard of each window. More threads do not shorten it.
  Duration slowest_shard_time{};
  /// Between windows.
  Duration serial_time{};
};

class Engine {
 public:
  /// Called on several threads at once.
  using ActorFactory = std::function<std::unique_ptr<Actor>(ActorIndex index)>;
  /// Called while no actor runs, when all events before `window_end` are done. False ends the run.
  using WindowCallback = std::function<bool(TimePoint window_end)>;

  /// `window` is also the least delay of a packet. Each of the last `busy_actor_count` actors has a
  /// shard of its own, which starts first in each window.
  Engine(ActorIndex actor_count, Duration window, std::size_t thread_count,
         ActorIndex busy_actor_count = 0);
  ~Engine();

  /// Creates the actors, runs them from `start_time` and destroys them. Call it once. Rethrows an
  /// exception of any thread.
  void run(TimePoint start_time, const ActorFactory& create_actor,
           const WindowCallback& finish_window);

  /// Called by `sender` while it handles an input.
  void send_packet(ActorIndex sender, ActorIndex receiver, Duration delay,
                   const PacketHeader& header, ByteView datagram);

  /// Called between windows: every actor gets a timeout at the start of the next one.
  void wake_all_actors();
  /// Called between windows, after a change to the result of the actor's poll_timeout.
  void update_timer(ActorIndex actor);

  Duration get_window() const { return window_; }
  /// The actors of one shard never run at the same time.
  std::size_t get_shard_count() const { return shards_.size(); }
  std::size_t get_shard_index(ActorIndex actor) const {
    return actor >= first_busy_actor_ ? actor - first_busy_actor_
                                      : busy_actor_count_ + actor % shared_shard_count_;
  }
  /// Called between windows.
  const EngineStatistics& get_statistics() const { return statistics_; }

 private:
  class Shard;
  struct Outboxes;

  void update_statistics();

  ActorIndex first_busy_actor_;
  ActorIndex busy_actor_count_;
  /// The shards of the other actors.
  ActorIndex shared_shard_count_;
  Duration window_;
  /// By thread.
  std::vector<Outboxes> outboxes_;
  std::int64_t window_index_ = 0;
  std::vector<std::unique_ptr<Shard>> shards_;
  EngineStatistics statistics_;
};

}  // namespace cedarline::harness
