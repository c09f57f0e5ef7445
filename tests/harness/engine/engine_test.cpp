#include "harness/engine/engine.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "wire/codec.hpp"

namespace cedarline::harness {
namespace {

constexpr ActorIndex actor_count = 200;
constexpr Duration window = 10ms;
constexpr TimePoint last_send_time{5s};

struct Trace {
  std::uint64_t input_hash = 0;
  std::int64_t sent_count = 0;
  std::int64_t received_count = 0;
  bool operator==(const Trace&) const = default;
};

/// Sends packets that carry their own arrival time. Times are coarse, so that many are equal.
class GossipActor final : public Actor {
 public:
  GossipActor(Engine& engine, ActorIndex index, Trace& trace)
      : engine_(engine), index_(index), trace_(trace), random_(index) {}

  void handle_packet(TimePoint now, const PacketHeader& /*header*/, ByteView datagram) override {
    wire::Reader reader(datagram);
    EXPECT_EQ(reader.read<std::int64_t>(), now.time_since_epoch().count());
    EXPECT_LT(now, timeout_);
    trace_.input_hash = hash_integers(trace_.input_hash, reader.read<std::uint64_t>());
    ++trace_.received_count;
  }

  void handle_timeout(TimePoint now) override {
    EXPECT_EQ(now, timeout_);
    const Duration delay = window + 5ms * random_.draw_below(8);
    wire::Writer datagram;
    datagram.write((now + delay).time_since_epoch().count(), random_() ^ trace_.input_hash);
    engine_.send_packet(index_, random_.draw_below(actor_count), delay, {}, datagram.get_view());
    ++trace_.sent_count;
    timeout_ = now < last_send_time ? now + Duration(5ms * random_.draw_below(4)) : no_deadline;
  }

  TimePoint poll_timeout() const override { return timeout_; }

 private:
  Engine& engine_;
  ActorIndex index_;
  Trace& trace_;
  SeededRandom random_;
  TimePoint timeout_;
};

std::vector<Trace> run_gossip(std::size_t thread_count, ActorIndex busy_actor_count = 0) {
  std::vector<Trace> traces(actor_count);
  Engine engine(actor_count, window, thread_count, busy_actor_count);
  engine.run(
      {},
      [&](ActorIndex index) { return std::make_unique<GossipActor>(engine, index, traces[index]); },
      [](TimePoint time) { return time < last_send_time + 1s; });
  return traces;
}

TEST(EngineTest, DeliversEveryPacketOnce) {
  Trace total;
  for (const Trace& trace : run_gossip(2)) {
    total.sent_count += trace.sent_count;
    total.received_count += trace.received_count;
  }
  EXPECT_GT(total.sent_count, 100'000);
  EXPECT_EQ(total.received_count, total.sent_count);
}

TEST(EngineTest, InputOrderDoesNotDependOnThreadCount) {
  EXPECT_TRUE(run_gossip(1) == run_gossip(5));
  EXPECT_TRUE(run_gossip(1) == run_gossip(2, 3));
}

TEST(EngineTest, RethrowsAnExceptionOfAWorkerThread) {
  Engine engine(actor_count, window, 4);
  EXPECT_THROW(
      engine.run(
          {}, [](ActorIndex) -> std::unique_ptr<Actor> { throw std::range_error("factory"); },
          [](TimePoint) { return true; }),
      std::range_error);
}

}  // namespace
}  // namespace cedarline::harness
