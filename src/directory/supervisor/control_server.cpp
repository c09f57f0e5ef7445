#include "directory/supervisor/control_server.hpp"

#include "base/result.hpp"
#include "directory/recovery/history.hpp"
#include "directory/supervisor/checkpoint_export.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/membership_changes.hpp"
#include "directory/supervisor/seed_installation.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

using grpc::ServerContext;
using grpc::Status;
using rpc::require_condition;

/// Each other replica, and each operator's command, opens one.
constexpr std::size_t connections_max = 64;

template <typename Handler>
Status run_handler(const Handler& handler) {
  try {
    handler();
    return Status::OK;
  } catch (const rpc::RpcError& error) {
    return {error.get_code(), error.what()};
  } catch (const std::exception& error) {
    return {grpc::INTERNAL, error.what()};
  }
}

class ControlService final : public rpc::ControlV1::Service {
 public:
  ControlService(ReplicaState& state, ControlServer::Handlers handlers)
      : state_(state), handlers_(std::move(handlers)) {}

  Status GetStatus(ServerContext*, const rpc::StatusRequest* request,
                   recovery::ReplicaStatus* response) override {
    return run_handler([&] { *response = state_.answer_status_request(*request); });
  }

  Status AdmitLearner(ServerContext* context, const rpc::AdmitRequest* request,
                      rpc::AdmitResponse* response) override {
    return run_handler([&] {
      *response = admit_learner(state_, *request, [&] { return context->IsCancelled(); });
    });
  }

  Status PromoteLearner(ServerContext*, const rpc::PromoteRequest* request, rpc::Empty*) override {
    return run_handler([&] { promote_learner(state_, *request); });
  }

  Status GetLogSummary(ServerContext* context, const rpc::LogSummaryRequest* request,
                       recovery::LogSummary* response) override {
    return run_handler([&] {
      if (!request->is_relayed()) {
        *response = state_.log_summary.load();
        return;
      }
      const std::uint32_t index = request->replica_index();
      require_condition(
          index != state_.options.replica_index && state_.get_view().find_status(index) != nullptr,
          "replica_index names no other replica that answers");
      const auto client = state_.get_peer(index).get_client();
      require_condition(client != nullptr, "the replica's address is not resolved");
      const Duration timeout = std::min<Duration>(
          context->deadline() - std::chrono::system_clock::now(), log_summary_timeout_max);
      *response = client->call_method(&ControlClient::Stub::GetLogSummary, rpc::LogSummaryRequest(),
                                      timeout);
    });
  }

  Status ExportCheckpoint(ServerContext*, const rpc::CheckpointRequest* request,
                          rpc::Manifest* response) override {
    return run_handler([&] { *response = export_checkpoint(state_, *request); });
  }

  Status ExportSeed(ServerContext*, const rpc::SeedRequest* request,
                    rpc::Manifest* response) override {
    *response = find_seed_manifest(state_, *request);
    return Status::OK;
  }

  Status ReadChunk(ServerContext*, const rpc::ChunkRequest* request,
                   rpc::Chunk* response) override {
    return run_handler(
        [&] { *response = state_.exports.read_chunk(runtime::read_boot_clock(), *request); });
  }

  Status ReleaseExport(ServerContext*, const rpc::ReleaseRequest* request, rpc::Empty*) override {
    return run_handler([&] { state_.exports.remove_export(request->export_id()); });
  }

  Status SetOverride(ServerContext*, const recovery::Override* request, rpc::Empty*) override {
    return run_handler([&] {
      require_condition(!recovery::is_excluded(*request, state_.options.replica_index),
                        "the override excludes this replica");
      const recovery::ClusterView view = state_.get_view();
      require_condition(recovery::list_active_voters(view).empty(), "the directory has a quorum");
      if (const auto index = recovery::find_unlisted_member(view)) {
        require_condition(false, recovery::describe_unlisted_member(*index).c_str());
      }
      log_event("override_set", {{"excluded_replicas", request->excluded_replicas()}});
      state_.operator_override.store(*request);
    });
  }

  Status Resize(ServerContext*, const rpc::ResizeRequest* request, rpc::Empty*) override {
    return run_handler([&] { handlers_.handle_resize(*request); });
  }

  Status SuspendService(ServerContext*, const rpc::SuspendServiceRequest* request,
                        rpc::Empty*) override {
    return run_handler([&] { handlers_.handle_suspension(request->is_suspended()); });
  }

  Status AppendBatches(ServerContext*, grpc::ServerReader<rpc::ScheduledBatch>* stream,
                       rpc::Empty*) override {
    for (rpc::ScheduledBatch batch; stream->Read(&batch);) {
      state_.batch_combiner.add_batch(batch);
    }
    return Status::OK;
  }

 private:
  ReplicaState& state_;
  ControlServer::Handlers handlers_;
};

}  // namespace

ControlServer::ControlServer(ReplicaState& state, Handlers handlers)
    : service_(std::make_unique<ControlService>(state, std::move(handlers))) {
  grpc::ServerBuilder builder;
  acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      rpc::create_server_credentials(state.host.get_tls_files()));
  builder.RegisterService(service_.get());
  server_ = builder.BuildAndStart();
  if (!server_) {
    throw InputError("cannot use the certificate in " + state.options.key_directory.string());
  }
  const Address& address = state.options.peer_listen_address;
  try {
    listener_.emplace(loop_, address, connections_max, [this](runtime::Descriptor socket) {
      grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
      parameters.fd = socket.release();
      acceptor_->HandleNewConnection(&parameters);
    });
  } catch (const std::system_error&) {
    throw InputError("cannot listen on the peer address " + to_string(address));
  }
  thread_.emplace(loop_);
}

ControlServer::~ControlServer() {
  thread_.reset();
  listener_.reset();
  // A deadline of now cancels the calls in progress.
  server_->Shutdown(gpr_now(GPR_CLOCK_MONOTONIC));
}

}  // namespace cedarline::directory
