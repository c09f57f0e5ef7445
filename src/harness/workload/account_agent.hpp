#pragma once

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Signs a device in, makes its user's presence, contact and account changes, and reads them back.
class AccountAgent {
 public:
  explicit AccountAgent(Device& device);

  /// Returns whether the device must read its user's account in Phase::read_back.
  static bool needs_read_back(const Device& device);

  /// Signs in with the password, unless the peer resumes a session or the user has moved on.
  void handle_start();
  void begin_read_back();
  bool has_open_work() const;

  void handle_reply(CommandId id, const Reply& reply);
  void handle_sign_in_refusal(ErrorCode error);
  /// Drops the arrivals of the time that the device was frozen.
  void handle_resume();
  void handle_timeout();
  TimePoint poll_timeout() const { return needs_sign_in_ ? device_.get_time() : deadline_; }

 private:
  enum class ReadStep : std::uint8_t { contacts, profile, password, none };

  static ReadStep find_read_step(const Device& device, ReadStep first);
  void schedule_change();
  void make_change();
  void change_presence(Random& random);
  void change_contact(Random& random);
  void change_account(Random& random);
  void sign_in();
  void send_read();
  void handle_read_reply(const Reply& reply);
  void handle_password_reply(const Reply& reply);
  void record_list_differences(std::uint32_t id, const Reply& reply);
  void send_command(Command command, record::CommandSent sent = {});

  Device& device_;
  SeededRandom arrival_random_;
  /// Of the next change or, in the read-back, the next read.
  TimePoint deadline_ = no_deadline;
  std::uint32_t next_command_id_ = 1;
  std::uint32_t presence_command_id_ = 0;
  Presence requested_presence_ = Presence::online;
  std::uint32_t password_command_id_ = 0;
  std::uint32_t read_command_id_ = 0;
  std::uint32_t pending_count_ = 0;
  ReadStep read_step_ = ReadStep::none;
  bool needs_sign_in_ = false;
  bool has_tried_alternate_password_ = false;
};

}  // namespace cedarline::harness
