#include "directory/replica/front_end_loop.hpp"

#include <pthread.h>

#include <thread>

#include "base/result.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

constexpr int socket_buffer_size = 8 << 20;
/// For the whole replica. Leaves descriptors for the store under a limit of 20,000.
constexpr std::size_t tcp_connections_max = 16'000;
/// A wake-up costs as much CPU time as several requests, and a request waits for its batch anyway.
/// So while datagrams arrive closer together than this, they are read only this often.
constexpr Duration receive_interval = 2ms;
/// Below this socket queue delay, nothing is shed.
constexpr Duration backlog_queue_delay_min = 20ms;
/// A fast front end's socket overflows before its delay is long enough for shedding.
constexpr double socket_buffer_use_max = 0.75;
constexpr Duration buffer_check_interval = 250us;
/// A connection costs about as much as two resumes, so rejected ones take about 3% of the time.
constexpr int service_durations_per_rejection = 60;
constexpr Duration accept_delay_min = 1ms;

runtime::SocketTransport bind_transport(runtime::EventLoop& loop, const ReplicaConfig& config) {
  try {
    return {loop,
            {.address = config.client_listen_address,
             .reuses_port = config.thread_count > 1,
             .batches_sends = true,
             .uses_kernel_timestamps = true,
             .socket_buffer_size = socket_buffer_size,
             .tcp_connections_max = tcp_connections_max / config.thread_count,
             .bind_timeout = runtime::process_exit_timeout}};
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

}  // namespace

FrontEndLoop::FrontEndLoop(DirectoryCore& core, std::uint32_t index, const ReplicaConfig& config,
                           const SupervisorState& state, const std::atomic<bool>& is_up_to_date)
    : policy_(config.policy),
      transport_(bind_transport(loop_, config)),
      redirector_(state, transport_),
      front_end_(core, index, policy_, rejecter_, random_),
      driver_(loop_, front_end_) {
  transport_.set_receiver([&](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    // A voter that has lost its quorum still counts as up to date.
    if (is_up_to_date && !redirector_.has_recovery_advice_for(now, datagram.bytes)) {
      serve_datagram(now, datagram);
    } else {
      redirector_.handle_datagram(now, datagram.source, datagram.bytes);
    }
    if (datagram.source.protocol == Protocol::udp) {
      schedule_sleep(datagram.arrival_time);
    }
  });
}

void FrontEndLoop::serve_datagram(TimePoint now, const runtime::ReceivedDatagram& datagram) {
  const bool is_udp = datagram.source.protocol == Protocol::udp;
  const Duration queue_delay = measure_queue_delay(now, datagram);
  const bool has_backlog = queue_delay > backlog_queue_delay_min;
  const bool is_sampled = (has_backlog || pass_share_ < 1) && is_filterable(datagram.bytes);
  if (is_sampled && !is_udp &&
      (rejecter_.is_being_rejected(datagram.source) || !random_.draw_bernoulli(pass_share_))) {
    reject_connection(datagram.source);
    return;
  }
  if (now >= next_buffer_check_time_) {
    next_buffer_check_time_ = now + buffer_check_interval;
    flood_state_.is_socket_nearly_full =
        has_backlog && transport_.measure_udp_buffer_use() > socket_buffer_use_max;
  }
  const std::uint64_t shed_count = front_end_.get_shed_count();
  front_end_.set_queue_delay(queue_delay);
  front_end_.set_flood_state(flood_state_);
  rejecter_.add_request(now, datagram.source);
  driver_.handle_datagram(now, datagram.source, datagram.bytes);
  const bool was_shed = front_end_.get_shed_count() != shed_count;
  if (is_sampled && is_udp) {
    pass_share_controller_.record_datagram(now, datagram.arrival_time, was_shed);
    if (was_shed && flood_state_.is_socket_nearly_full) {
      pass_share_controller_.record_overflow(now);
    }
    update_filter();
  } else if (was_shed && !is_udp) {
    rejecter_.remove_request(datagram.source);
    reject_connection(datagram.source);
  }
}

void FrontEndLoop::reject_connection(const Endpoint& source) {
  rejecter_.reject_connection(
      source, std::max(accept_delay_min, service_durations_per_rejection *
                                             pass_share_controller_.get_service_duration()));
}

// If the kernel refuses the filter, the front end still sheds by itself.
void FrontEndLoop::update_filter() {
  const double pass_share = pass_share_controller_.get_pass_share();
  if (std::exchange(pass_share_, pass_share) != pass_share) {
    std::vector<sock_filter> program = build_sign_in_filter(pass_share);
    is_filter_attached_ = transport_.set_udp_filter(program);
  }
  flood_state_.is_heavily_filtered =
      is_filter_attached_ && pass_share_controller_.is_heavily_filtered();
}

// TCP has no arrival times. Taking its delay for 0 would hide an overload from the admission.
Duration FrontEndLoop::measure_queue_delay(TimePoint now,
                                           const runtime::ReceivedDatagram& datagram) {
  if (datagram.source.protocol == Protocol::udp) {
    backlog_end_time_ = now + (now - datagram.arrival_time);
  }
  return std::max(backlog_end_time_ - now, Duration{});
}

// The sleep follows the current batch of datagrams. With a backlog, its end has already passed.
void FrontEndLoop::schedule_sleep(TimePoint arrival_time) {
  if (arrival_time > std::exchange(last_arrival_time_, arrival_time) + receive_interval ||
      std::exchange(is_sleep_scheduled_, true)) {
    return;
  }
  loop_.post([this] {
    is_sleep_scheduled_ = false;
    if (posted_answer_count_ == 0) {
      const TimePoint end_time =
          std::min(last_arrival_time_ + receive_interval, front_end_.poll_timeout());
      std::this_thread::sleep_for(end_time - runtime::read_boot_clock());
    }
  });
}

void FrontEndLoop::run_until_stopped(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "front-end");
  const std::stop_callback stop_loop(stop_token, [this] { loop_.stop(); });
  loop_.run();
}

void FrontEndLoop::post_answers(PendingRequests requests) {
  ++posted_answer_count_;
  loop_.post([this, requests = std::move(requests)]() mutable {
    front_end_.answer_requests(runtime::read_boot_clock(), std::move(requests));
    driver_.update_timer();
    // After the transport has flushed the answers.
    loop_.post([this] { --posted_answer_count_; });
  });
}

void FrontEndLoop::post_refresh(const Policy& policy) {
  loop_.post([this, policy] {
    policy_ = policy;
    const TimePoint now = runtime::read_boot_clock();
    rejecter_.erase_expired_requests(now);
    pass_share_controller_.relax_filter(now);
    update_filter();
    statistics_.store(front_end_.get_statistics());
  });
}

RedirectLoop::RedirectLoop(const ReplicaConfig& config, const SupervisorState& state)
    : transport_(bind_transport(loop_, config)), redirector_(state, transport_) {
  transport_.set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    redirector_.handle_datagram(now, datagram.source, datagram.bytes);
  });
  thread_.emplace(loop_);
}

}  // namespace cedarline::directory
