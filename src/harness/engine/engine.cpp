#include "harness/engine/engine.hpp"

#include <algorithm>
#include <bitset>
#include <stdexcept>
#include <string>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "harness/engine/round_scheduler.hpp"
#include "harness/heap/thread_heap.hpp"

namespace cedarline::harness {
namespace {

/// Threads idle for about half of a shard's time in each window, and each shard has a fixed cost.
constexpr std::size_t shards_per_thread_min = 3;
constexpr std::size_t shards_per_thread_max = 20;
constexpr std::size_t actors_per_shard_min = 12'000;
/// An actor whose timer is still due after this many calls at one instant never advances.
constexpr int timeouts_per_instant_max = 100'000;
/// Enough page walks to overlap, and little enough state to stay in the nearest caches.
constexpr std::size_t actors_per_prefetch_group = 8;
constexpr std::size_t prefetched_inputs_max = 8;
constexpr ActorIndex timer_sender = UINT32_MAX;

struct QueuedEvent {
  TimePoint time;
  ActorIndex receiver = 0;
  ActorIndex sender = 0;
  /// In EventBatch::payloads. Among one sender's packets it is also the send order.
  std::uint32_t payload_offset = 0;
  std::uint32_t payload_size = 0;
  PacketHeader header;
};

struct EventBatch {
  void add_event(QueuedEvent event, ByteView payload) {
    event.payload_offset = static_cast<std::uint32_t>(payloads.size());
    event.payload_size = static_cast<std::uint32_t>(payload.size());
    events.push_back(event);
    payloads.insert(payloads.end(), payload.begin(), payload.end());
  }

  /// Keeps the capacity, unless a burst has left much more than this batch used.
  void clear() {
    constexpr std::size_t spare_capacity_min = 4096;
    if (payloads.capacity() > spare_capacity_min + 4 * payloads.size()) {
      *this = {};
    } else if (!events.empty()) {
      events.clear();
      payloads.clear();
    }
  }

  ByteView get_payload(const QueuedEvent& event) const {
    return ByteView(payloads).subspan(event.payload_offset, event.payload_size);
  }

  std::vector<QueuedEvent> events;
  Bytes payloads;
};

std::size_t count_shared_shards(ActorIndex actor_count, std::size_t thread_count) {
  return thread_count * std::clamp(actor_count / actors_per_shard_min / thread_count,
                                   thread_count == 1 ? 1 : shards_per_thread_min,
                                   shards_per_thread_max);
}

Duration measure_real_time(const auto& step) {
  const auto start_time = std::chrono::steady_clock::now();
  step();
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace

/// The packets that one thread has sent: by the parity of the window, then by the receiving shard.
struct Engine::Outboxes {
  std::array<std::vector<EventBatch>, 2> batches;
};

class alignas(cache_line_size) Engine::Shard {
 public:
  Shard(Engine& engine, std::size_t index) : engine_(engine), index_(index) {}

  void create_actors(const ActorFactory& create_actor) {
    now_ = get_window_start();
    visit_actors([&](ActorIndex actor) {
      slots_.push_back({create_actor(actor)});
      timer_tags_.push_back(0);
      update_timer(actor);
    });
    slots_.shrink_to_fit();
  }

  void wake_actors() {
    visit_actors([&](ActorIndex actor) { schedule_timer(actor, get_window_start()); });
  }

  void update_timer(ActorIndex actor) {
    schedule_timer(actor, std::max(get_window_start(), get_slot(actor).actor->poll_timeout()));
  }

  void run_window(Outboxes& outboxes) {
    outboxes_ = outboxes.batches[engine_.window_index_ & 1];
    receive_packets();
    EventBatch& batch = calendar_[engine_.window_index_];
    add_due_timers(batch);
    std::ranges::sort(batch.events, {}, [](const QueuedEvent& event) {
      return std::tuple(event.receiver, event.time, event.sender, event.payload_offset);
    });
    activations_.clear();
    for (auto first = batch.events.begin(); first != batch.events.end();) {
      const auto last = std::find_if(first, batch.events.end(), [&](const QueuedEvent& event) {
        return event.receiver != first->receiver;
      });
      const Slot& slot = get_slot(first->receiver);
      // A packet's size is a good guess at its type.
      activations_.push_back(
          {slot.actor.get(), {first, last}, slot.kind << 24 | std::prev(last)->payload_size});
      first = last;
    }
    std::ranges::sort(activations_, {}, &Activation::rank);
    for (std::span<const Activation> remaining = activations_; !remaining.empty();) {
      const auto group = remaining.first(std::min(remaining.size(), actors_per_prefetch_group));
      prefetch_actors(batch, group);
      for (const Activation& activation : group) {
        run_actor(batch, activation.events);
      }
      remaining = remaining.subspan(group.size());
    }
    calendar_.erase(engine_.window_index_);
  }

  void send_packet(ActorIndex sender, ActorIndex receiver, Duration delay,
                   const PacketHeader& header, ByteView datagram) {
    outboxes_[engine_.get_shard_index(receiver)].add_event(
        {.time = now_ + std::max(delay, engine_.window_),
         .receiver = receiver,
         .sender = sender,
         .header = header},
        datagram);
  }

  /// Of the current window.
  std::uint64_t event_count = 0;
  Duration real_time{};

 private:
  struct Slot {
    std::unique_ptr<Actor> actor;
    TimePoint timer = no_deadline;
    /// Actor::get_kind after the last input.
    std::uint32_t kind = 0;
  };

  /// One actor's inputs in the current window.
  struct Activation {
    const Actor* actor = nullptr;
    std::span<const QueuedEvent> events;
    /// Actors are independent within a window, so their order affects only the speed.
    std::uint32_t rank = 0;
  };

  bool has_busy_actor() const { return index_ < engine_.busy_actor_count_; }

  void visit_actors(const auto& visitor) const {
    if (has_busy_actor()) {
      visitor(engine_.first_busy_actor_ + index_);
      return;
    }
    for (ActorIndex actor = index_ - engine_.busy_actor_count_; actor < engine_.first_busy_actor_;
         actor += engine_.shared_shard_count_) {
      visitor(actor);
    }
  }

  Slot& get_slot(ActorIndex actor) {
    return slots_[has_busy_actor() ? 0 : actor / engine_.shared_shard_count_];
  }
  TimePoint get_window_start() const { return TimePoint(engine_.window_ * engine_.window_index_); }
  ActorIndex get_actor_index(std::size_t slot_index) const {
    return has_busy_actor()
               ? engine_.first_busy_actor_ + index_
               : slot_index * engine_.shared_shard_count_ + index_ - engine_.busy_actor_count_;
  }
  std::int64_t get_window_index(TimePoint time) const {
    return time.time_since_epoch() / engine_.window_;
  }

  /// Takes what every thread sent to this shard in the previous window.
  void receive_packets() {
    const auto get_outbox = [&](Outboxes& outboxes) -> EventBatch& {
      return outboxes.batches[(engine_.window_index_ + 1) & 1][index_];
    };
    for (PrefetchBatch prefetches; Outboxes & outboxes : engine_.outboxes_) {
      prefetches.add_elements(get_outbox(outboxes).events);
      prefetches.add_elements(get_outbox(outboxes).payloads);
    }
    for (Outboxes& outboxes : engine_.outboxes_) {
      EventBatch& outbox = get_outbox(outboxes);
      for (const QueuedEvent& event : outbox.events) {
        calendar_[get_window_index(event.time)].add_event(event, outbox.get_payload(event));
      }
      outbox.clear();
    }
  }

  void schedule_timer(ActorIndex actor, TimePoint time) {
    Slot& slot = get_slot(actor);
    slot.timer = time;
    timer_tags_[&slot - slots_.data()] = static_cast<char>(get_window_index(time));
  }

  void add_due_timers(EventBatch& batch) {
    for (const QueuedEvent& event : batch.events) {
      prefetch_object(&get_slot(event.receiver));
    }
    const auto tag = static_cast<char>(engine_.window_index_);
    tagged_slots_.clear();
    for (std::size_t index = timer_tags_.find(tag); index != std::string::npos;
         index = timer_tags_.find(tag, index + 1)) {
      tagged_slots_.push_back(index);
    }
    for (const std::size_t index : tagged_slots_) {
      prefetch_object(&slots_[index]);
    }
    for (const std::size_t index : tagged_slots_) {
      if (slots_[index].timer < get_window_start() + engine_.window_) {
        batch.events.push_back({.receiver = get_actor_index(index), .sender = timer_sender});
      }
    }
  }

  /// Loads the state of all actors of `group`, one level at a time.
  static void prefetch_actors(const EventBatch& batch, std::span<const Activation> group) {
    PrefetchBatch prefetches;
    for (const auto& [actor, events, rank] : group) {
      prefetches.add_object(actor);
      prefetches.add_elements(batch.get_payload(events.back()));
    }
    std::bitset<actors_per_prefetch_group> is_loaded;
    for (int depth = 0; depth < Actor::prefetch_depth_count; ++depth) {
      prefetches.issue_prefetches();
      const std::size_t input_count =
          depth < Actor::input_prefetch_depth_min ? 1 : prefetched_inputs_max;
      for (std::size_t index = 0; index < group.size(); ++index) {
        const auto& [actor, events, rank] = group[index];
        const std::uint32_t previous_count = prefetches.get_added_count();
        for (const QueuedEvent& event :
             events.first(is_loaded[index] ? 0 : std::min(events.size(), input_count))) {
          actor->prefetch_state(depth, batch.get_payload(event), prefetches);
        }
        is_loaded[index] = prefetches.get_added_count() == previous_count;
      }
    }
  }

  /// Runs one actor to the end of the window.
  void run_actor(const EventBatch& batch, std::span<const QueuedEvent> events) {
    const ActorIndex index = events.front().receiver;
    Actor& actor = *get_slot(index).actor;
    TimePoint timeout = get_slot(index).timer;
    now_ = get_window_start();
    for (const QueuedEvent& event : events) {
      if (event.sender != timer_sender) {
        run_timers(index, timeout, event.time);
        now_ = event.time;
        ++event_count;
        actor.handle_packet(now_, event.header, batch.get_payload(event));
        timeout = actor.poll_timeout();
      }
    }
    schedule_timer(index, run_timers(index, timeout, get_window_start() + engine_.window_ - 1ns));
    get_slot(index).kind = actor.get_kind();
  }

  /// Fires the actor's timers from `timeout` to `limit`, and returns the next one.
  TimePoint run_timers(ActorIndex index, TimePoint timeout, TimePoint limit) {
    int repeat_count = 0;
    while (timeout <= limit) {
      repeat_count = timeout > now_ ? 0 : repeat_count + 1;
      if (repeat_count > timeouts_per_instant_max) {
        throw std::logic_error(fmt::format("the timer of actor {} does not advance at {} ns", index,
                                           now_.time_since_epoch().count()));
      }
      now_ = std::max(now_, timeout);
      ++event_count;
      Actor& actor = *get_slot(index).actor;
      actor.handle_timeout(now_);
      timeout = actor.poll_timeout();
    }
    return timeout;
  }

  Engine& engine_;
  std::size_t index_;
  std::vector<Slot> slots_;
  /// By slot: the low byte of its timer's window index. Scanning these in every window costs less
  /// than the cache misses of a timer queue.
  std::string timer_tags_;
  std::vector<std::size_t> tagged_slots_;
  /// Packets, by window index.
  absl::flat_hash_map<std::int64_t, EventBatch> calendar_;
  std::vector<Activation> activations_;
  /// Those of the current thread and window.
  std::span<EventBatch> outboxes_;
  TimePoint now_;
};

Engine::Engine(ActorIndex actor_count, Duration window, std::size_t thread_count,
               ActorIndex busy_actor_count)
    : first_busy_actor_(actor_count - busy_actor_count),
      busy_actor_count_(busy_actor_count),
      shared_shard_count_(count_shared_shards(actor_count, thread_count)),
      window_(window),
      outboxes_(thread_count) {
  const std::size_t shard_count = busy_actor_count_ + shared_shard_count_;
  for (std::size_t index = 0; index < shard_count; ++index) {
    shards_.push_back(std::make_unique<Shard>(*this, index));
  }
  for (Outboxes& outboxes : outboxes_) {
    outboxes.batches.fill(std::vector<EventBatch>(shard_count));
  }
}

Engine::~Engine() = default;

void Engine::run(TimePoint start_time, const ActorFactory& create_actor,
                 const WindowCallback& finish_window) {
  window_index_ = start_time.time_since_epoch() / window_;
  const std::int64_t first_window_index = window_index_;
  const auto run_shard = [&](std::size_t task_index, std::size_t thread_index) {
    Shard& shard = *shards_[task_index];
    if (window_index_ == first_window_index) {
      shard.create_actors(create_actor);
    }
    shard.real_time = measure_real_time([&] { shard.run_window(outboxes_[thread_index]); });
  };
  run_rounds(outboxes_.size(), shards_.size(), run_shard, [&] {
    update_statistics();
    bool has_next_window = false;
    statistics_.serial_time += measure_real_time(
        [&] { has_next_window = finish_window(TimePoint(window_ * ++window_index_)); });
    return has_next_window;
  });
  // One thread would take minutes to destroy millions of actors.
  run_tasks(outboxes_.size(), shards_.size(),
            [this](std::size_t index) { shards_[index].reset(); });
}

void Engine::send_packet(ActorIndex sender, ActorIndex receiver, Duration delay,
                         const PacketHeader& header, ByteView datagram) {
  const HeapAccountingScope suspension(nullptr);
  shards_[get_shard_index(sender)]->send_packet(sender, receiver, delay, header, datagram);
}

void Engine::wake_all_actors() {
  for (const auto& shard : shards_) {
    shard->wake_actors();
  }
}

void Engine::update_timer(ActorIndex actor) {
  shards_[get_shard_index(actor)]->update_timer(actor);
}

void Engine::update_statistics() {
  Duration slowest_shard_time{};
  for (const auto& shard : shards_) {
    statistics_.event_count += std::exchange(shard->event_count, 0);
    statistics_.shard_time += shard->real_time;
    slowest_shard_time = std::max(slowest_shard_time, shard->real_time);
  }
  statistics_.slowest_shard_time += slowest_shard_time;
}

}  // namespace cedarline::harness
