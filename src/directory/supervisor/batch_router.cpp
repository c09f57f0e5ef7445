#include "directory/supervisor/batch_router.hpp"

#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// Streams are renewed so that each can have a deadline, which frees both ends after a partition.
constexpr Duration stream_duration = 1s;
constexpr Duration stream_timeout = stream_duration + 500ms;
constexpr std::size_t queued_batch_count_max = 4;

}  // namespace

struct BatchRouter::Stream {
  Stream(std::shared_ptr<ControlClient> leader_client, const std::stop_token& stop_token)
      : client(std::move(leader_client)),
        cancel_on_stop(stop_token, [this] { context.TryCancel(); }) {
    rpc::set_timeout(context, stream_timeout);
    writer = client->open_batch_stream(context, response);
  }

  ~Stream() {
    context.TryCancel();
    std::ignore = writer->Finish();
  }

  std::shared_ptr<ControlClient> client;
  grpc::ClientContext context;
  std::stop_callback<std::function<void()>> cancel_on_stop;
  rpc::Empty response;
  std::unique_ptr<grpc::ClientWriter<rpc::ScheduledBatch>> writer;
};

BatchRouter::BatchRouter(ReplicaState& state)
    : state_(state),
      leader_index_(state.options.replica_index),
      thread_([this](const std::stop_token& stop_token) { forward_batches(stop_token); }) {}

BatchRouter::~BatchRouter() = default;

void BatchRouter::update_leader() {
  const recovery::ClusterView view = state_.get_view();
  const auto is_leader = [](const auto& status) { return status && status->member().is_leader(); };
  const auto leader = std::ranges::find_if(view.statuses, is_leader);
  leader_index_ = std::ranges::count_if(view.statuses, is_leader) == 1
                      ? static_cast<std::uint32_t>(leader - view.statuses.begin())
                      : view.own_index;
}

void BatchRouter::route_batch(ByteView data, const Tick& tick) {
  rpc::ScheduledBatch batch;
  batch.set_replica_index(state_.options.replica_index);
  batch.set_tick_ns(tick.time.count());
  batch.set_interval_ns(tick.interval.count());
  batch.set_data(data.data(), data.size());
  if (leader_index_ == state_.options.replica_index) {
    state_.batch_combiner.add_batch(batch);
    return;
  }
  if (const std::scoped_lock lock(mutex_); batches_.size() < queued_batch_count_max) {
    batches_.push_back(std::move(batch));
  }
  batch_added_.notify_one();
}

void BatchRouter::forward_batches(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    if (!wait_for_batch(1h, stop_token)) {
      continue;
    }
    if (const std::uint32_t index = leader_index_; index != state_.options.replica_index) {
      run_stream(index, stop_token);
    } else {
      state_.batch_combiner.add_batch(take_batch());
    }
  }
}

void BatchRouter::run_stream(std::uint32_t replica_index, const std::stop_token& stop_token) {
  const TimePoint end_time = runtime::read_boot_clock() + stream_duration;
  auto stream = std::make_unique<Stream>(state_.get_peer(replica_index).get_client(), stop_token);
  while (stream->writer->Write(take_batch()) &&
         wait_for_batch(end_time - runtime::read_boot_clock(), stop_token) &&
         leader_index_ == replica_index) {
  }
  stream->writer->WritesDone();
  closing_stream_ = std::move(stream);
}

bool BatchRouter::wait_for_batch(Duration timeout, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return batch_added_.wait_for(lock, stop_token, timeout, [this] { return !batches_.empty(); });
}

rpc::ScheduledBatch BatchRouter::take_batch() {
  const std::scoped_lock lock(mutex_);
  rpc::ScheduledBatch batch = std::move(batches_.front());
  batches_.pop_front();
  return batch;
}

}  // namespace cedarline::directory
