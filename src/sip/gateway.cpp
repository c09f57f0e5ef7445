#include "sip/gateway.hpp"

#include <sofia-sip/sip_header.h>

#include <algorithm>

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"
#include "runtime/files.hpp"
#include "sip/line.hpp"

namespace cedarline::sip {
namespace {

using Verdict = Authenticator::Verdict;

constexpr Duration tick_interval = 100ms;
/// For the responses to the last BYE and CANCEL requests.
constexpr Duration shutdown_timeout = 2s;
constexpr int concurrent_sign_in_count_max = 4;
constexpr Rate failure_log_rate{.units_per_second = 10, .burst_units = 100};

/// Authenticates each request outside a dialog, and passes it to its line.
class Gateway {
 public:
  explicit Gateway(const GatewayConfig& config)
      : config_(config),
        state_lock_(config.state_directory),
        authenticator_(config, runtime::read_boot_clock(), crypto::SecureRandom().draw_bytes<32>()),
        stack_(config.listen_address, std::bind_front(&Gateway::handle_request, this),
               std::bind_front(&Gateway::is_trunk_source, this)),
        media_pool_(config),
        registrations_(config.state_directory),
        resources_{config,         stack_,         media_pool_,
                   registrations_, sign_in_slots_, std::bind_front(&Gateway::has_capacity, this)} {
    for (const UserAgentConfig& user_agent : config.user_agents) {
      first_line_indices_.push_back(lines_.size());
      for (const LineConfig& line : user_agent.lines) {
        lines_.push_back(std::make_unique<Line>(resources_, user_agent, line));
      }
    }
  }

  void run_until(const std::function<bool()>& is_finished) {
    while (!is_finished()) {
      const TimePoint now = runtime::read_boot_clock();
      media_pool_.handle_tick(now);
      for (const auto& line : lines_) {
        line->handle_tick(now);
      }
      while (runtime::read_boot_clock() < now + tick_interval) {
        // Sofia waits without a limit after a negative timeout.
        stack_.run_step(std::max<Duration>(now + tick_interval - runtime::read_boot_clock(), {}) +
                        1ms);
      }
    }
  }

  void shut_down() {
    is_shutting_down_ = true;
    std::ranges::for_each(lines_, &Line::shut_down);
    const TimePoint deadline = runtime::read_boot_clock() + shutdown_timeout;
    run_until([&] {
      return runtime::read_boot_clock() >= deadline ||
             std::ranges::none_of(lines_, &Line::has_dialog);
    });
  }

 private:
  bool has_capacity() const {
    return !is_shutting_down_ &&
           std::cmp_less(std::ranges::count_if(lines_, &Line::has_call), config_.calls_max);
  }

  bool is_trunk_source(std::uint32_t ip) const {
    return std::ranges::any_of(config_.user_agents, [ip](const UserAgentConfig& user_agent) {
      return user_agent.is_trunk_source(ip);
    });
  }

  void handle_request(Message request) {
    const sip_t& fields = *sip_object(request.get());
    const sip_method_t method = fields.sip_request->rq_method;
    const std::string allow_header = fmt::format("Allow: {}", allowed_methods);
    if (method == sip_method_cancel ||
        (fields.sip_to->a_tag != nullptr && method != sip_method_register)) {
      stack_.reply_statelessly(std::move(request), 481);
    } else if (method != sip_method_invite && method != sip_method_register) {
      stack_.reply_statelessly(std::move(request), method == sip_method_options ? 200 : 405,
                               allow_header);
    } else if (is_shutting_down_) {
      stack_.reply_statelessly(std::move(request), 503);
    } else {
      authenticate_request(std::move(request));
    }
  }

  void authenticate_request(Message request) {
    const TimePoint now = runtime::read_boot_clock();
    const Address source = get_source_address(request.get());
    const auto credentials = find_credentials(request.get(), config_.realm);
    const sip_t& fields = *sip_object(request.get());
    const auto [verdict, index] =
        authenticator_.authenticate_request(now, source, fields.sip_request->rq_method_name,
                                            credentials, get_url_user(fields.sip_from->a_url));
    if (verdict == Verdict::accepted) {
      route_request(std::move(request), index);
    } else if (verdict == Verdict::needs_credentials || verdict == Verdict::stale_nonce) {
      stack_.reply_statelessly(
          std::move(request), 401,
          fmt::format(
              R"(WWW-Authenticate: Digest realm="{}", nonce="{}", algorithm=MD5, qop="auth"{})",
              config_.realm, authenticator_.create_nonce(now, source.ip),
              verdict == Verdict::stale_nonce ? ", stale=true" : ""));
    } else if (verdict == Verdict::wrong_credentials) {
      if (failure_log_limiter_.try_consume(now, failure_log_rate)) {
        log_message(to_string(source), fmt::format("wrong credentials for {:?}",
                                                   credentials->user.substr(0, sip_user_size_max)));
      }
      stack_.reply_statelessly(std::move(request), 403);
    } else {
      stack_.reply_statelessly(std::move(request), 503, "Retry-After: 5");
    }
  }

  void route_request(Message request, std::size_t user_agent_index) {
    const sip_t& fields = *sip_object(request.get());
    const UserAgentConfig& user_agent = config_.user_agents[user_agent_index];
    const auto lines =
        std::span(lines_).subspan(first_line_indices_[user_agent_index], user_agent.lines.size());
    const bool is_register = fields.sip_request->rq_method == sip_method_register;
    const std::string number = get_url_user((is_register ? fields.sip_to : fields.sip_from)->a_url);
    const std::optional<std::string> callee = find_callee(fields.sip_request->rq_url);
    if (user_agent.trunk_address ? is_register
                                 : !absl::EqualsIgnoreCase(number, user_agent.sip_user)) {
      refuse_request(std::move(request), 403);
    } else if (fields.sip_require != nullptr) {
      const sip_require_t* extensions = fields.sip_require;
      nta_incoming_treply(stack_.create_transaction(std::move(request), nullptr).get(), 420,
                          nullptr, SIPTAG_UNSUPPORTED(extensions), TAG_END());
    } else if (is_register) {
      lines[0]->handle_register(std::move(request));
    } else if (!callee) {
      refuse_request(std::move(request), 404);
    } else if (Line* line = select_line(lines, number)) {
      line->handle_invite(std::move(request), *callee);
    } else {
      const bool has_pool = std::ranges::any_of(
          user_agent.lines, [](const LineConfig& candidate) { return candidate.number.empty(); });
      refuse_request(std::move(request), has_pool ? 503 : 403);
    }
  }

  /// The transaction absorbs retransmissions, whose nonce count would be refused as a replay.
  void refuse_request(Message request, int status) {
    nta_incoming_treply(stack_.create_transaction(std::move(request), nullptr).get(), status,
                        nullptr, TAG_END());
  }

  /// Only a Cedarline user can be a callee, so the host of `url` has no meaning.
  std::optional<std::string> find_callee(const url_t* url) const {
    const std::string number = get_url_user(url);
    if (const auto entry = config_.users_by_number.find(number);
        entry != config_.users_by_number.end()) {
      return entry->second;
    }
    const Result<std::string> user = crypto::normalize_user_name(number);
    return user ? std::optional(*user) : std::nullopt;
  }

  /// Returns the line of the calling `number`, or else a free pooled line.
  static Line* select_line(std::span<const std::unique_ptr<Line>> lines,
                           const std::string& number) {
    Line* pooled_line = nullptr;
    for (const auto& line : lines) {
      if (!line->get_config().number.empty()) {
        if (absl::EqualsIgnoreCase(line->get_config().number, number)) {
          return line.get();
        }
      } else if (pooled_line == nullptr && !line->has_call() && line->is_callable()) {
        pooled_line = line.get();
      }
    }
    return pooled_line;
  }

  const GatewayConfig& config_;
  const runtime::DirectoryLock state_lock_;
  Authenticator authenticator_;
  RateLimiter failure_log_limiter_;
  Session::SignInSlots sign_in_slots_{concurrent_sign_in_count_max};
  bool is_shutting_down_ = false;
  SipStack stack_;
  MediaPool media_pool_;
  RegistrationStore registrations_;
  const Line::Resources resources_;
  std::vector<std::unique_ptr<Line>> lines_;
  /// For each phone and trunk.
  std::vector<std::size_t> first_line_indices_;
};

}  // namespace

void run_gateway(const GatewayConfig& config, const runtime::TerminationSignal& signal) {
  Gateway gateway(config);
  // No call could get an RTP port yet. Requests wait in the socket.
  signal.wait_for(RtpPortPool::silence_duration_min);
  log_message(to_string(config.listen_address), "listening for SIP");
  gateway.run_until([&] { return signal.is_received(); });
  gateway.shut_down();
}

}  // namespace cedarline::sip
