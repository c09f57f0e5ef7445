/* The suspension before a resize by backup and restore (directory/core/suspension.hpp).
 *
 * The operator suspends the service, may cancel that once and suspend again, and takes a backup.
 * A replica may be paused for any time between accepting a write, its commit and its answer. The log
 * may apply any proposed change of the suspension again, at any time.
 *
 * Weakened variants:
 *   SUSPENSION_IN_MEMORY    a replica checks only its own flag, when a request arrives
 *   ANSWER_WHILE_SUSPENDED  a replica answers a request whose entry followed the suspension
 *   UNORDERED_CHANGES       a change applies whatever its sequence is */
#define REPLICAS 2

byte proposed_sequence;  /* An odd one suspends, an even one cancels. */
byte stored_sequence;
bool has_heard[REPLICAS];
byte stored_writes;      /* Bit I is the write through replica I. */
byte acknowledged_writes;
byte backup_writes;
bool has_backup;

#define IS_SUSPENDED (stored_sequence % 2 == 1)

active proctype run_operator() {
  proposed_sequence = 1;
  stored_sequence == 1;
  if
  :: skip
  :: proposed_sequence = 2; stored_sequence == 2; proposed_sequence = 3; stored_sequence == 3
  fi;
  d_step { backup_writes = stored_writes; has_backup = true }
}

inline apply_change(sequence) {
#ifdef UNORDERED_CHANGES
  stored_sequence = sequence
#else
  stored_sequence = (sequence > stored_sequence -> sequence : stored_sequence)
#endif
}

active proctype run_log() {
end:
  do
  :: d_step { proposed_sequence >= 1 -> apply_change(1) }
  :: d_step { proposed_sequence >= 2 -> apply_change(2) }
  :: d_step { proposed_sequence >= 3 -> apply_change(3) }
  :: d_step { IS_SUSPENDED -> has_heard[0] = true }
  :: d_step { IS_SUSPENDED -> has_heard[1] = true }
  :: assert(!has_backup || (acknowledged_writes & ~backup_writes) == 0)
  od
}

active [REPLICAS] proctype run_replica() {
  byte index = _pid - 2;
  bool is_answered;
end:
  !has_heard[index];
  d_step {
#ifdef SUSPENSION_IN_MEMORY
    is_answered = true;
#else
    is_answered = !IS_SUSPENDED;
#endif
    stored_writes = stored_writes | (is_answered << index);
#ifdef ANSWER_WHILE_SUSPENDED
    is_answered = true;
#endif
  }
  acknowledged_writes = acknowledged_writes | (is_answered << index)
}
