#include "directory/etcd/member_client.hpp"

#include <atomic>
#include <limits>
#include <numeric>
#include <thread>

#include <fmt/format.h>

#include "directory/disk/checksum.hpp"
#include "directory/etcd/append_limit.hpp"
#include "directory/etcd/damaged_log_error.hpp"
#include "directory/etcd/log_record.hpp"
#include "directory/etcd/peer_url.hpp"
#include "directory/recovery/trimming.hpp"
#include "directory/rpc/etcd.grpc.pb.h"
#include "wire/codec.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace api = etcdserverpb;

static_assert(recovery::unverified_log_size_max < log_size_max);

constexpr const char* key_range_begin = "log/";
constexpr const char* key_range_end = "log0";

constexpr Duration request_timeout = 2s;
constexpr Duration read_timeout = 10s;
/// etcd allows 128 operations in a transaction.
constexpr std::uint64_t read_batch_size = 64;
/// Bounds the memory of the appends that wait for a leader.
constexpr std::size_t pending_appends_max = 1024;

struct PendingAppend {
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<api::Ignored>> call;
  api::Ignored response;
  grpc::Status status;
};

/// A member that has answered query_status and now refuses connections has stopped permanently.
template <typename Stub, typename Method, typename Request>
auto call_member(Stub& stub, Method method, const Request& request, Duration timeout) {
  return rpc::call_method(stub, method, request, timeout, /*waits_for_connection=*/false);
}

void add_to_batch(EntryBatch& batch, api::KeyValue& record) {
  batch.last_revision = record.mod_revision();
  if (record.key() == configuration_key) {
    return;
  }
  if (!decode_entry_value(*record.mutable_value())) {
    throw DamagedLogError(fmt::format("wrong checksum at etcd revision {}", batch.last_revision));
  }
  batch.entries.push_back({record.mod_revision(), std::move(*record.mutable_value())});
}

std::vector<recovery::Member> to_members(
    const google::protobuf::RepeatedPtrField<api::Member>& messages) {
  std::vector<recovery::Member> members;
  for (const api::Member& message : messages) {
    members.push_back(
        {message.id(), parse_peer_url(message.peer_urls().at(0)), message.is_learner()});
  }
  return members;
}

api::MemberRequest make_member_request(std::uint64_t member_id) {
  api::MemberRequest request;
  request.set_id(member_id);
  return request;
}

class Client final : public MemberClient {
 public:
  explicit Client(const std::shared_ptr<grpc::Channel>& channel)
      : key_values_(channel), watch_(channel), cluster_(channel), maintenance_(channel) {}
  ~Client() override { finished_appends_.Shutdown(); }

  std::optional<Status> query_status(Duration timeout) override try {
    const auto response =
        rpc::call_method(maintenance_, &api::Maintenance::Stub::Status, api::Ignored(), timeout);
    log_size_ = response.db_size_in_use();
    return Status{response.header().member_id(), response.leader(), response.db_size_in_use(),
                  response.is_learner()};
  } catch (const rpc::RpcError&) {
    return std::nullopt;
  }

  void append_entry(ByteView entry) override {
    if (pending_append_count_ >= pending_appends_max ||
        !has_room_for_entry(log_size_, entry.size())) {
      return;
    }
    ++pending_append_count_;
    api::PutRequest request;
    request.set_key(entry_key);
    request.set_value(encode_entry_value(entry));
    auto* const append = new PendingAppend;
    rpc::set_timeout(append->context, request_timeout);
    append->call = key_values_.AsyncPut(&append->context, request, &finished_appends_);
    append->call->Finish(&append->response, &append->status, append);
  }

  std::uint64_t read_last_revision() override {
    wait_for_committed_entries();
    return count_entries(0).header().revision();
  }

  std::uint64_t find_trimmed_revision(std::uint64_t lower_bound) override {
    // No unary method of etcd 3.4 reports the compacted revision without hashing the whole log.
    std::uint64_t upper_bound = count_entries(0).header().revision();
    for (std::uint64_t probe = lower_bound; lower_bound < upper_bound;
         probe = std::midpoint(lower_bound, upper_bound)) {
      if (is_trimmed(probe + 1)) {
        lower_bound = probe + 1;
      } else {
        upper_bound = probe;
      }
    }
    return lower_bound;
  }

  std::optional<EntryBatch> read_entries(std::uint64_t after_revision,
                                         std::uint64_t last_revision) override {
    api::TxnRequest request;
    last_revision = std::min(last_revision, after_revision + read_batch_size);
    for (std::uint64_t revision = after_revision + 1; revision <= last_revision; ++revision) {
      api::RangeRequest& range = *request.add_success()->mutable_range();
      range.set_key(key_range_begin);
      range.set_range_end(key_range_end);
      range.set_revision(revision);
      range.set_min_mod_revision(revision);
      range.set_serializable(true);
    }
    api::TxnResponse response;
    try {
      response = call_member(key_values_, &api::KV::Stub::Txn, request, read_timeout);
    } catch (const rpc::RpcError& error) {
      if (error.get_code() != grpc::OUT_OF_RANGE) {
        throw;
      }
      return std::nullopt;
    }
    EntryBatch batch{.last_revision = after_revision};
    for (api::ResponseOp& operation : *response.mutable_responses()) {
      auto& records = *operation.mutable_range()->mutable_kvs();
      if (records.size() != 1 || records[0].mod_revision() != batch.last_revision + 1) {
        throw DamagedLogError(fmt::format("etcd revision {} is missing", batch.last_revision + 1));
      }
      add_to_batch(batch, records[0]);
    }
    return batch;
  }

  void watch_entries(std::uint64_t after_revision, const std::stop_token& stop_token,
                     const std::function<void(EntryBatch)>& deliver_batch) override {
    grpc::ClientContext context;
    const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
    const auto stream = watch_.Watch(&context);
    api::WatchRequest request;
    request.mutable_create()->set_key(key_range_begin);
    request.mutable_create()->set_range_end(key_range_end);
    request.mutable_create()->set_start_revision(after_revision + 1);
    stream->Write(request);
    api::WatchResponse response;
    while (stream->Read(&response) && !response.canceled()) {
      EntryBatch batch{.last_revision = after_revision};
      for (auto& event : *response.mutable_events()) {
        if (event.kv().mod_revision() != batch.last_revision + 1) {
          return;
        }
        add_to_batch(batch, *event.mutable_kv());
      }
      after_revision = batch.last_revision;
      deliver_batch(std::move(batch));
      if (response.header().revision() > after_revision + watch_backlog_max &&
          !response.events().empty()) {
        return;
      }
    }
  }

  void trim_log(std::uint64_t revision) override {
    api::CompactionRequest request;
    request.set_revision(revision);
    call_member(key_values_, &api::KV::Stub::Compact, request, request_timeout);
  }

  void read_database(Duration timeout, const std::stop_token& stop_token,
                     const std::function<void(std::string_view)>& deliver_chunk) override {
    grpc::ClientContext context;
    const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
    rpc::set_timeout(context, timeout);
    const auto stream = maintenance_.Snapshot(&context, api::Ignored());
    for (api::SnapshotResponse response; stream->Read(&response);) {
      deliver_chunk(response.blob());
    }
    if (const grpc::Status status = stream->Finish(); !status.ok()) {
      throw rpc::RpcError(status);
    }
  }

  ConfigurationRecord read_configuration(Consistency consistency) override {
    if (consistency == Consistency::linearizable) {
      wait_for_committed_entries();
    }
    api::RangeRequest request;
    request.set_serializable(true);
    request.set_key(configuration_key);
    const auto response = call_member(key_values_, &api::KV::Stub::Range, request, request_timeout);
    if (response.kvs().empty()) {
      return {};
    }
    ConfigurationRecord record{.revision = response.kvs(0).mod_revision()};
    std::string value = response.kvs(0).value();
    if (!strip_checksum(value) || !record.configuration.emplace().ParseFromString(value)) {
      record.configuration.reset();
    }
    return record;
  }

  void write_configuration(std::uint64_t expected_revision,
                           const recovery::Configuration& configuration) override {
    api::TxnRequest request;
    api::Compare& compare = *request.add_compare();
    compare.set_target(api::Compare::MOD);
    compare.set_key(configuration_key);
    compare.set_mod_revision(expected_revision);
    api::PutRequest& put = *request.add_success()->mutable_put();
    put.set_key(configuration_key);
    put.set_value(configuration.SerializeAsString());
    append_checksum(*put.mutable_value());
    call_member(key_values_, &api::KV::Stub::Txn, request, request_timeout);
  }

  std::vector<recovery::Member> list_members() override {
    return to_members(
        call_member(cluster_, &api::Cluster::Stub::MemberList, api::Ignored(), request_timeout)
            .members());
  }

  std::vector<recovery::Member> add_member(const recovery::MemberAddress& address,
                                           bool is_learner) override {
    api::MemberAddRequest request;
    request.add_peer_urls(format_peer_url(address));
    request.set_is_learner(is_learner);
    return to_members(
        call_member(cluster_, &api::Cluster::Stub::MemberAdd, request, request_timeout).members());
  }

  void promote_learner(std::uint64_t member_id) override {
    call_member(cluster_, &api::Cluster::Stub::MemberPromote, make_member_request(member_id),
                request_timeout);
  }

  void remove_member(std::uint64_t member_id) override {
    call_member(cluster_, &api::Cluster::Stub::MemberRemove, make_member_request(member_id),
                request_timeout);
  }

  void transfer_leadership(std::uint64_t member_id, Duration timeout) override {
    call_member(maintenance_, &api::Maintenance::Stub::MoveLeader, make_member_request(member_id),
                timeout);
  }

 private:
  api::RangeResponse count_entries(std::uint64_t revision) {
    api::RangeRequest request;
    request.set_key(entry_key);
    request.set_revision(revision);
    request.set_serializable(true);
    request.set_count_only(true);
    return call_member(key_values_, &api::KV::Stub::Range, request, request_timeout);
  }

  // etcd's own linearizable read is never used: 3.4 can answer it from a stale read index after a
  // pause of its process (etcd issue 20418), and it stalls the Raft loop at long round trips.
  void wait_for_committed_entries() {
    // The transaction passes through the log. Its comparison fails, so nothing is written.
    write_configuration(std::numeric_limits<std::int64_t>::max(), {});
  }

  bool is_trimmed(std::uint64_t revision) try {
    count_entries(revision);
    return false;
  } catch (const rpc::RpcError& error) {
    if (error.get_code() != grpc::OUT_OF_RANGE) {
      throw;
    }
    return true;
  }

  api::KV::Stub key_values_;
  api::Watch::Stub watch_;
  api::Cluster::Stub cluster_;
  api::Maintenance::Stub maintenance_;
  std::atomic<std::uint64_t> log_size_ = 0;
  std::atomic<std::size_t> pending_append_count_ = 0;
  // gRPC's callback API would start up to 16 polling threads. Each tag owns a PendingAppend.
  grpc::CompletionQueue finished_appends_;
  std::jthread append_reaper_{[this] {
    void* tag = nullptr;
    for (bool is_ok = false; finished_appends_.Next(&tag, &is_ok); --pending_append_count_) {
      delete static_cast<PendingAppend*>(tag);
    }
  }};
};

}  // namespace

std::optional<std::uint32_t> Entry::get_loss_time() const {
  const auto loss_time = wire::Reader(as_byte_view(data)).read<std::uint32_t>();
  return is_loss_marker_size(data.size()) ? std::optional(loss_time) : std::nullopt;
}

std::shared_ptr<MemberClient> connect_to_member(const std::string& socket_path) {
  return std::make_shared<Client>(rpc::create_local_channel(socket_path));
}

}  // namespace cedarline::directory::etcd
