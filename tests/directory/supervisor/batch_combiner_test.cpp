#include "directory/supervisor/batch_combiner.hpp"

#include <semaphore>

#include <gmock/gmock.h>

#include "directory/supervisor/guarded.hpp"

namespace cedarline::directory {
namespace {

using testing::ElementsAre;

class BatchCombinerTest : public testing::Test {
 protected:
  void add_batch(std::uint32_t replica_index, std::int64_t tick_index, const char* data) {
    rpc::ScheduledBatch batch;
    batch.set_replica_index(replica_index);
    batch.set_tick_ns(tick_index * interval.count());
    batch.set_interval_ns(interval.count());
    batch.set_data(data);
    combiner.add_batch(batch);
  }

  Duration interval = 1h;
  Guarded<std::vector<std::string>> entries;
  std::counting_semaphore<> appended_count{0};
  BatchCombiner combiner{
      3, [this](ByteView entry) {
        entries.modify([&](auto& list) { list.emplace_back(as_string_view(entry)); });
        appended_count.release();
      }};
};

TEST_F(BatchCombinerTest, WaitsOnlyForActiveReplicasAndTakesOneBatchOfEach) {
  add_batch(0, 0, "a");
  add_batch(1, 0, "b");
  add_batch(1, 1, "c");
  add_batch(3, 1, "out of range");
  add_batch(0, 1, "d");
  add_batch(0, 2, "e");
  add_batch(0, 2, "f");
  add_batch(1, 2, "g");
  EXPECT_THAT(entries.load(), ElementsAre("a", "b", "cd", "e", "fg"));
}

TEST_F(BatchCombinerTest, AppendsWithoutAReplicaThatHasStopped) {
  interval = 15ms;
  add_batch(0, 0, "a");
  add_batch(1, 1, "b");
  ASSERT_TRUE(appended_count.try_acquire() && appended_count.try_acquire_for(1min));
  add_batch(1, 100, "c");
  EXPECT_THAT(entries.load(), ElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace cedarline::directory
