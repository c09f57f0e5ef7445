/* Fencing by signed histories (directory/core/history_fence.hpp).
 *
 * Directory 0 has history 1. The operator restores or recovers directory 1 under history 2, after
 * which the machines of directory 0 can be rolled back at any time, with every file. No directory
 * reaches the other. A client learns a signed history from any directory that publishes one.
 *
 * Weakened variants:
 *   UNCHECKED_REQUEST   a replica serves a request that names a history which it has not verified
 *   UNCHECKED_REPLY     a client accepts a reply under a lower history than its own
 *   VERSION_AT_REPLY    a reply names the history that the replica holds when it is sent
 *   UNFENCED_REPLICA    a replica serves although it holds a history that its log lacks
 *   PUBLISHED_STAGING   a restore of a minority publishes its history */
#define CLIENTS 2

byte log_history[2] = {1, 0};    /* 0: it has no leader. */
byte known_history[2] = {1, 0};  /* The newest signed one that it has verified. */
byte client_history[CLIENTS];
bool is_staged;

#define IS_FENCED(d) (known_history[d] != log_history[d])

active proctype run_operator() {
end:
  do
  :: is_staged = true
  :: d_step { is_staged && log_history[1] == 0 -> log_history[1] = 2; known_history[1] = 2 }
#ifdef PUBLISHED_STAGING
  :: d_step { is_staged -> known_history[1] = 2 }
#endif
  :: known_history[0] = 1  /* The rollback of a whole machine. */
  od
}

active [CLIENTS] proctype run_client() {
  byte id = _pid - 1;
  byte target, sent_history, reply_history;
  bool is_proposed;
end:
  do
  :: d_step { known_history[1] > client_history[id] -> client_history[id] = known_history[1] }
  :: d_step { /* The answer to a history_demand. */
       client_history[id] > known_history[0] ->
       known_history[0] = client_history[id];
       assert(log_history[1] == 2 || known_history[0] == log_history[0])
     }
  :: atomic {
       !is_proposed ->
       if :: target = 0 :: target = 1 fi;
       sent_history = client_history[id];
       is_proposed = log_history[target] != 0;
#ifndef UNFENCED_REPLICA
       is_proposed = is_proposed && !IS_FENCED(target);
#endif
#ifndef UNCHECKED_REQUEST
       is_proposed = is_proposed && sent_history <= known_history[target];
#endif
       assert(!is_proposed || sent_history <= log_history[target]);
       reply_history = known_history[target]
     }
  :: d_step {
       is_proposed ->
       is_proposed = false;
#ifdef VERSION_AT_REPLY
       reply_history = known_history[target];
#endif
       if
#ifndef UNCHECKED_REPLY
       :: reply_history < client_history[id]
       :: else -> assert(client_history[id] <= log_history[target])
#else
       :: assert(client_history[id] <= log_history[target])
#endif
       fi
     }
  od
}
