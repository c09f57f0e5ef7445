#include "harness/load/client_pool.hpp"

#include "link/link_table.hpp"
#include "peer/session/sign_in.hpp"

namespace cedarline::harness {
namespace {

/// The parts of a peer that a resume does not use, or whose output is not measured.
class UnusedEnvironment : public overlay::StateStore,
                          public overlay::PasswordHasher,
                          public overlay::Observer,
                          public overlay::Listener {
 public:
  std::optional<Bytes> load_record(overlay::StateKey /*key*/) override { return std::nullopt; }
  bool store_record(overlay::StateKey /*key*/, ByteView /*record*/) override { return true; }
  void hash_password(std::string /*password*/, const crypto::Salt& /*salt*/,
                     const crypto::PasswordCost& /*cost*/, Callback /*callback*/) override {}
  void handle_reply(CommandId /*id*/, const Reply& /*reply*/) override {}
  void handle_event(const Event& /*event*/) override {}
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& /*trace*/) override {}
  void handle_change(TimePoint /*now*/, overlay::Change /*change*/) override {}
};

}  // namespace

class ClientPool::Client final : private Transport, private peer::SignIn::Owner {
 public:
  Client(ClientPool& pool, std::uint32_t id, const directory::SessionPublicKeys& keys,
         Callback callback)
      : pool_(pool),
        id_(id),
        callback_(std::move(callback)),
        keys_{{.public_key = keys.exchange_key}, {.public_key = keys.signing_key}},
        links_({*this, pool.random_, crypto::get_sodium_suite(), keys_.exchange,
                pool.config_.network.ticket_keys, drops_}),
        context_{{*this, pool.random_, crypto::get_sodium_suite(), unused_, unused_, unused_},
                 pool.config_,
                 keys_,
                 links_,
                 unused_,
                 drops_},
        device_store_(context_),
        directory_client_(context_, [](std::size_t) { return std::vector<Address>(); }),
        sign_in_(context_, directory_client_, device_store_, timers_, *this) {}

  ~Client() override {
    for (const std::uint64_t nonce : nonces_) {
      pool_.clients_by_nonce_.erase(nonce);
    }
  }

  std::uint32_t get_id() const { return id_; }
  bool is_finished() const { return !sign_in_.is_in_progress(); }

  void start_resume(TimePoint now, const peer::DeviceRecord& record) {
    device_store_.queue_record(record);
    // A device remembers its nearest replica. The shortest round trip gives the most
    // retransmissions.
    directory_client_.prefer_replica(
        {.replica_index = static_cast<std::uint8_t>(id_ % pool_.config_.network.replicas.size()),
         .rtt_ms = 1});
    sign_in_.start_resume(now);
  }
  void handle_datagram(TimePoint now, ByteView datagram) {
    directory_client_.handle_answer(now, datagram);
  }
  void handle_timeout(TimePoint now) {
    directory_client_.handle_timeout(now);
    sign_in_.handle_timeout(now);
  }
  TimePoint poll_timeout() const {
    return std::min(directory_client_.poll_timeout(), sign_in_.poll_timeout());
  }

 private:
  void send(const Endpoint& destination, ByteView datagram) override {
    nonces_.push_back(directory::parse_request(datagram).value().header.nonce);
    pool_.clients_by_nonce_[nonces_.back()] = this;
    pool_.sockets_->get_socket(id_).send(destination, datagram);
  }
  void handle_grant(TimePoint /*now*/, const directory::SignInGrant& grant,
                    const std::shared_ptr<const overlay::ContactList>& /*lists*/) override {
    callback_(&grant);
  }
  void handle_final_refusal(TimePoint /*now*/, ErrorCode /*code*/, bool /*was_resume*/) override {
    callback_(nullptr);
  }

  ClientPool& pool_;
  std::uint32_t id_;
  Callback callback_;
  absl::InlinedVector<std::uint64_t, 4> nonces_;
  UnusedEnvironment unused_;
  DropCounters drops_;
  crypto::SessionKeys keys_;
  link::LinkTable links_;
  overlay::Context context_;
  peer::DeviceStore device_store_;
  peer::DirectoryClient directory_client_;
  /// Stays empty, because these sign-ins read no lists.
  peer::TimerQueue timers_;
  peer::SignIn sign_in_;
};

ClientPool::ClientPool(const LoadOptions& options, runtime::EventLoop& loop, Random& random)
    : config_{.network = options.network}, random_(random) {
  if (options.uses_real_clients) {
    sockets_.emplace(loop, options.network.replicas.at(0),
                     std::bind_front(&ClientPool::handle_datagram, this));
  }
}

ClientPool::~ClientPool() = default;

void ClientPool::start_resume(const peer::DeviceRecord& record,
                              const directory::SessionPublicKeys& keys, Callback callback) {
  const std::uint32_t id = started_count_++;
  Client& client = *(clients_[id] = std::make_unique<Client>(*this, id, keys, std::move(callback)));
  client.start_resume(runtime::read_boot_clock(), record);
  update_client(client);
}

void ClientPool::handle_datagram(TimePoint now, ByteView datagram) {
  const auto answer = directory::parse_answer(datagram);
  const auto match =
      answer ? clients_by_nonce_.find(answer->request_nonce) : clients_by_nonce_.end();
  if (match != clients_by_nonce_.end()) {
    Client& client = *match->second;
    client.handle_datagram(now, datagram);
    update_client(client);
  }
}

void ClientPool::handle_timeouts(TimePoint now) {
  while (!timeouts_.empty() && timeouts_.top().first <= now) {
    const auto match = clients_.find(timeouts_.top().second);
    timeouts_.pop();
    if (match != clients_.end() && match->second->poll_timeout() <= now) {
      match->second->handle_timeout(runtime::read_boot_clock());
      update_client(*match->second);
    }
  }
}

void ClientPool::update_client(Client& client) {
  if (client.is_finished()) {
    clients_.erase(client.get_id());
  } else {
    timeouts_.emplace(client.poll_timeout(), client.get_id());
  }
}

}  // namespace cedarline::harness
