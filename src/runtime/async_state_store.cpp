#include "runtime/async_state_store.hpp"

#include "base/retry_after.hpp"

namespace cedarline::runtime {
namespace {

/// A poll that is far later than this shows that the process, and so its writer, did not run.
constexpr Duration poll_interval = 250ms;
constexpr Duration pause_duration_min = 1500ms;

}  // namespace

AsyncStateStore::AsyncStateStore(EventLoop& loop, const std::filesystem::path& directory,
                                 FileStateStore::WarningCallback on_warning,
                                 std::function<void()> after_callback)
    : after_callback_(std::move(after_callback)),
      timer_(std::make_shared<Timer>(loop, std::bind_front(&AsyncStateStore::poll_commits, this))),
      files_(std::make_unique<FileStateStore>(directory, std::move(on_warning),
                                              [&loop, weak_timer = std::weak_ptr(timer_)] {
                                                loop.post([weak_timer] {
                                                  if (const auto timer = weak_timer.lock()) {
                                                    timer->set_deadline(read_boot_clock());
                                                  }
                                                });
                                              })) {
  files_->preload_records();
}

AsyncStateStore::~AsyncStateStore() {
  if (shutdown_deadline_ != no_deadline && !files_->finish_writes(shutdown_deadline_)) {
    // A sync cannot be interrupted.
    std::thread([files = std::move(files_)]() mutable { files.reset(); }).detach();
  }
}

void AsyncStateStore::commit_record(TimePoint now, overlay::StateKey key, ByteView record,
                                    TimePoint deadline, const CommitCallback& callback) {
  commits_.push_back({files_->start_write(key, record, deadline), deadline, callback, now});
  timer_->set_deadline(now);
}

void AsyncStateStore::poll_commits(TimePoint now) {
  std::list<Commit> ended;
  TimePoint next_time = no_deadline;
  for (auto next = commits_.begin(); next != commits_.end();) {
    const auto commit = next++;
    commit->was_paused |= now - std::exchange(commit->poll_time, now) >= pause_duration_min;
    commit->result = now < commit->deadline ? files_->poll_write(commit->write)
                                            : files_->end_write(commit->write);
    if (commit->result) {
      ended.splice(ended.end(), commits_, commit);
    } else {
      next_time = std::min({next_time, commit->deadline, now + poll_interval});
    }
  }
  timer_->set_deadline(next_time);
  for (const Commit& commit : ended) {
    Result<> result = commit.result.value();
    if (!result && result.error().code == ErrorCode::storage_failure && commit.was_paused) {
      result = make_error(ErrorCode::unavailable,
                          "the process was paused while it wrote to the state directory",
                          default_retry_after);
    }
    commit.callback(now, result);
  }
  after_callback_();
}

}  // namespace cedarline::runtime
