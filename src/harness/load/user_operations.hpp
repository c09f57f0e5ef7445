#pragma once

#include <memory>

#include "harness/load/client_pool.hpp"
#include "harness/load/load_options.hpp"
#include "harness/load/request_table.hpp"
#include "harness/workload/population.hpp"
#include "protocol/directory/location_hint.hpp"
#include "protocol/directory/session_request.hpp"

namespace cedarline::harness {

/// What the directory has acknowledged to one user. It has one operation at a time.
struct LoadUser {
  UserIndex index = 0;
  UserId id{};
  /// The id of either is 0 while it is not known to be current.
  directory::Credential device;
  directory::Credential session;
  Epoch epoch{};
  std::uint32_t resume_counter = 0;
  std::uint32_t write_sequence = 0;
  std::uint32_t list_version = 0;
  /// By how much unacknowledged operations may have raised the login epoch and `list_version`.
  std::uint32_t epoch_uncertainty = 0;
  std::uint32_t list_version_uncertainty = 0;
  /// The first supernodes of the last grant, which a resume proposes.
  directory::LocationHint supernodes{};
  bool has_read_list = false;
  /// One bit for each contact that the user adds and removes.
  std::uint8_t known_contacts = 0;
  std::uint8_t listed_contacts = 0;
  bool is_busy = false;
};

LoadRequest build_session_request(const LoadUser& user, directory::proto::SessionRequest& request);

struct Operation {
  OperationKind kind{};
  LoadUser* user = nullptr;
  /// Only for a permit.
  LoadUser* caller = nullptr;
  TimePoint scheduled_time;
  std::uint32_t route = 0;
};

/// Performs operations through the directory's protocol, and checks each answer against the earlier
/// answers to the same user.
class UserOperations {
 public:
  /// `error` describes a wrong answer.
  using Observer = std::function<void(const Operation&, OperationOutcome, std::string_view error)>;

  UserOperations(const LoadOptions& options, RequestTable& requests, ClientPool& clients,
                 Random& random, Observer observer);

  void start_operation(Operation operation);

  /// Until this call, password sign-ins reuse ephemeral keys, which shortens the enrolment.
  void use_fresh_exchange_keys() { reuses_password_keys_ = false; }

 private:
  /// Returns whether the operation is complete, or throws WrongAnswer.
  using ReplyHandler = std::function<bool(ByteView body)>;
  using ResponseHandler = std::function<bool(const directory::proto::Response&)>;

  void send_request(const Operation& operation, LoadRequest request, ReplyHandler handle_reply);
  void send_session_request(const Operation& operation, directory::proto::SessionRequest request,
                            ResponseHandler handle_response);
  void handle_plaintext(const Operation& operation, ByteView plaintext,
                        const ReplyHandler& handle_reply);
  void finish_operation(const Operation& operation, OperationOutcome outcome,
                        std::string_view error = {});

  void send_resume(const Operation& operation);
  void start_client(const Operation& operation);
  void check_grant(LoadUser& user, const directory::SignInGrant& grant);
  void request_challenge(const Operation& operation);
  void send_password(const Operation& operation, const directory::RequestKey& key,
                     const directory::proto::Challenge& challenge);
  void send_sign_in(const Operation& operation, LoadRequest request,
                    const crypto::PublicKey& device_key);
  void write_contact(const Operation& operation);
  void request_permit(const Operation& operation);
  void read_page(const Operation& operation, std::uint32_t offset, std::uint8_t found_contacts);
  void read_session(const Operation& operation);

  directory::RequestKey take_password_key();
  directory::RequestKey create_password_key();
  directory::SessionPublicKeys draw_session_keys();
  bool verify_certificate(const crypto::Certificate& certificate);
  UserIndex get_written_contact(const LoadUser& user, unsigned bit_index) const;

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  const LoadOptions& options_;
  RequestTable& requests_;
  ClientPool& clients_;
  Random& random_;
  Observer observer_;
  ZipfPartition popularity_;
  bool reuses_password_keys_ = true;
  /// The least recently used is first.
  std::deque<directory::RequestKey> password_keys_;
  /// A direct-mapped cache. The root is a hash over the certificate's salt too.
  std::array<std::pair<crypto::MerkleNode, crypto::Signature>, 256> verified_roots_{};
};

}  // namespace cedarline::harness
