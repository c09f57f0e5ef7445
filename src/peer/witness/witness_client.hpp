// Asks the witnesses through this peer's attachments, and trusts those with nothing.
#pragma once

#include <list>

#include "overlay/witness_service.hpp"
#include "protocol/witness/witness.pb.h"
#include "protocol/witness/witness_request.hpp"

namespace cedarline::peer {

class WitnessClient final : public overlay::Component,
                            public overlay::WitnessService,
                            private link::Handler {
 public:
  WitnessClient(overlay::Context& context, overlay::AttachmentService& attachments)
      : context_(context), attachments_(attachments) {}

  void request_permit(TimePoint now, const link::SessionId& caller, const link::SessionId& callee,
                      std::uint32_t list_version,
                      overlay::Callback<overlay::WitnessPermit> callback) override;
  void confirm_ticket(TimePoint now, const crypto::Ticket& ticket,
                      const overlay::DeviceState& device, overlay::Callback<> callback) override;
  void confirm_ticket_if_idle(TimePoint now, const crypto::Ticket& ticket,
                              const overlay::DeviceState& device,
                              overlay::Callback<> callback) override;

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override { return timeout_; }

 private:
  /// What one supernode has returned. A liar can spoil only its own.
  struct Source {
    Address supernode;
    bool has_answered = false;
    bool has_no_roster = false;
    std::vector<witness::Evidence> evidence;
  };

  struct Request {
    witness::Inquiry inquiry;
    /// Empty once it has been called.
    overlay::Callback<overlay::WitnessPermit> callback;
    TimePoint deadline;
    /// Of the next transmission.
    TimePoint send_time;
    std::optional<TimePoint> first_send_time;
    TimePoint last_send_time;
    int send_count = 0;
    std::vector<Source> sources;
    /// Set for a confirmation that continues until a fence's quorum has it.
    std::optional<int> repetition_count;
    /// They stand in for the attachments once the session has ended.
    overlay::AddressList cached_supernodes;
  };

  using RequestIterator = std::list<Request>::iterator;

  void add_request(TimePoint now, Request request);
  void start_confirmation(TimePoint now, const witness::Inquiry& inquiry,
                          overlay::Callback<> callback);
  witness::Inquiry make_confirmation(const crypto::Ticket& ticket,
                                     const overlay::DeviceState& device,
                                     bool is_deferrable = false);
  const overlay::AddressList& list_supernodes(const Request& request) const;
  void stop_repetitions();
  void send_inquiry(TimePoint now, Request& request);
  Duration compute_retransmit_interval(TimePoint now, const Request& request);
  void handle_message(TimePoint now, const link::Message& message) override;
  void handle_part(TimePoint now, RequestIterator request, Source& source,
                   const witness::proto::EvidencePart& part);
  void handle_deadline(TimePoint now, RequestIterator request);
  /// Erases the request, and then calls its callback.
  void finish_request(TimePoint now, RequestIterator request,
                      const Result<overlay::WitnessPermit>& result);
  void update_timeout();

  overlay::Context& context_;
  overlay::AttachmentService& attachments_;
  /// Most clients never need it.
  std::optional<link::Port> port_;
  std::list<Request> requests_;
  TimePoint timeout_ = no_deadline;
  bool is_superseded_ = false;
};

}  // namespace cedarline::peer
