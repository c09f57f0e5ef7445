/*
 * Three stores follow one log of digest requests and reports. Two votes for one digest are a
 * certificate, and so are three equal reports; that of a copy is no vote. Store 0 diverges, by a
 * wrongly applied entry or by a change outside the log. Store 1 is lost at any time, and store 2 at
 * the start. Any store restarts, falls behind the trimmed log and is copied. One is absent for as
 * long as it takes no step. Digest 0 is right, and 1 is wrong.
 *
 * No wrong digest is certified while a sound store can follow the log. A wrong store serves only if
 * an entry made it wrong, and the log holds neither a later certificate nor a differing report of a
 * store that still exists.
 *
 * Each of these variants must fail:
 *   VOTING_COPY        a copy votes at once
 *   COPIES_VOTE_ALONE  a copy votes if another replica has a copy too
 *   EARLY_CERTIFICATE  a certificate from before the copy was made lets it vote
 *   UNCHECKED_SUM      a store opens although its digest is not the certificate plus the sum
 *   VOLATILE_ROUNDS    a restart forgets the own digest of a request that awaits reports
 *   VOLATILE_DISPUTE   a restart or a copy forgets a differing report
 *   TRIMMED_ROUND      the log is trimmed past the newest certificate
 */

#define N 3
#define LOG_MAX 6
#define REQUEST 3
#define NONE 2

/* Entry P, from 1 on, is a request, or the report of `author` on the last request before it. */
byte author[LOG_MAX + 1];
bit reported[LOG_MAX + 1], is_vote[LOG_MAX + 1];
byte length, trimmed;

typedef Store {
  bit exists = 1;
  bit digest;
  /* The certified digest plus the changes that entries have made since. */
  bit expected;
  byte position;
  byte certified_position;
  /* 1 + the position at which it was copied, or 0 for an independent store. */
  byte copied;
  /* The open round. Bit I of a set is replica I. */
  byte request, own = NONE, agreeing, differing, agreeing_copies;
  byte disputes;
  bit must_report;
}
Store stores[N];
bit has_diverged, was_lost[N];
byte request_count;

/* What a store that never forgets would know about the wrong digest. */
bit is_unlogged, is_wrong_round[N];
byte refuters[N];
/* The entry's store has been removed since. */
bit is_orphan[LOG_MAX + 1];

hidden byte k;

#define S stores[i]
#define HAS_TWO(set) ((set) == 3 || (set) >= 5)
#define CAN_FOLLOW(j) (stores[j].exists && stores[j].position >= trimmed)
#define IS_SOUND(j) (CAN_FOLLOW(j) && !stores[j].digest && !stores[j].copied)
#ifdef UNCHECKED_SUM
#define OPENS(j) true
#else
#define OPENS(j) (stores[j].digest == stores[j].expected)
#endif
#define SERVES(j) (CAN_FOLLOW(j) && OPENS(j) && stores[j].position == length && !stores[j].disputes)
#define CAN_APPLY (CAN_FOLLOW(i) && OPENS(i) && S.position < length)
#ifdef VOTING_COPY
#define MAY_VOTE true
#elif defined(COPIES_VOTE_ALONE)
#define MAY_VOTE (!S.copied || stores[(i + 1) % N].copied || stores[(i + 2) % N].copied)
#else
#define MAY_VOTE (!S.copied || trimmed > S.certified_position)
#endif

inline clear_reports() { S.agreeing = 0; S.differing = 0; S.agreeing_copies = 0 }

inline remove_store() {
  for (k : 1 .. length) { is_orphan[k] = is_orphan[k] || (author[k] == i && !reported[k]) };
  for (k : 0 .. N - 1) { refuters[k] = refuters[k] & ~(1 << i) };
  S.exists = 0; S.digest = 0; S.expected = 0; S.position = 0; S.certified_position = 0;
  S.copied = 0; S.request = 0; S.own = NONE; clear_reports(); S.disputes = 0;
  S.must_report = 0; refuters[i] = 0; is_wrong_round[i] = 0
}

inline apply_report() {
  k = 1 << author[S.position];
  if
  :: is_wrong_round[i] && !reported[S.position] && !is_orphan[S.position] ->
     refuters[i] = refuters[i] | k
  :: else
  fi;
  if
  :: S.own == NONE
  :: S.own == reported[S.position] ->
     S.agreeing = S.agreeing | k * is_vote[S.position]; S.disputes = S.disputes & ~k;
     S.agreeing_copies = S.agreeing_copies | k * !is_vote[S.position]
  :: else -> S.differing = S.differing | k * is_vote[S.position]; S.disputes = S.disputes | k
  fi;
  if
  :: HAS_TWO(S.agreeing) || (S.agreeing | S.agreeing_copies) == 7 ->
     assert(!S.own || !(IS_SOUND(0) || IS_SOUND(1) || IS_SOUND(2)));
     S.certified_position = S.request; S.own = NONE; clear_reports();
     S.disputes = 0; refuters[i] = 0; is_wrong_round[i] = 0;
#ifndef EARLY_CERTIFICATE
     S.copied = (S.request + 1 >= S.copied -> 0 : S.copied)
#else
     S.copied = 0
#endif
  :: HAS_TWO(S.differing) -> remove_store()
  :: else
  fi
}

inline apply_entry() {
  S.position++;
  if
  :: author[S.position] == REQUEST ->
     S.request = S.position; S.own = S.digest; clear_reports();
     S.must_report = 1; is_wrong_round[i] = S.digest
  :: else -> apply_report()
  fi
}

inline copy_store(j) {
  remove_store();
  S.exists = 1; S.digest = stores[j].digest; S.expected = stores[j].expected;
  S.position = stores[j].position; S.certified_position = stores[j].certified_position;
  S.copied = S.position + 1; S.request = stores[j].request; S.own = stores[j].own;
  S.agreeing = stores[j].agreeing; S.differing = stores[j].differing;
  S.agreeing_copies = stores[j].agreeing_copies; S.disputes = stores[j].disputes; S.must_report = 0;
  refuters[i] = refuters[j]; is_wrong_round[i] = is_wrong_round[j]
}

active [N] proctype replica() {
  byte i = _pid;
end:
  do
  :: d_step { i == 0 && (length == 0 || (request_count == 1 && length > 1 && length < LOG_MAX - 1)) ->
       request_count++; length++; author[length] = REQUEST }
  :: d_step { CAN_APPLY -> apply_entry() }
  :: d_step { S.must_report && S.own != NONE && S.position == length && length < LOG_MAX ->
       length++; author[length] = i; reported[length] = S.own; is_vote[length] = MAY_VOTE;
       S.must_report = 0 }
  :: d_step { i == 0 && !has_diverged && CAN_APPLY ->
       has_diverged = 1; S.digest = 1; S.expected = 1; apply_entry() }
  :: d_step { i == 0 && !has_diverged && S.exists && length == 0 ->
       has_diverged = 1; S.digest = 1; is_unlogged = 1 }
  :: d_step { S.exists && !was_lost[i] && (i == 1 || (i == 2 && length == 0)) ->
       was_lost[i] = 1; remove_store() }
  :: d_step { !CAN_FOLLOW(i) && CAN_FOLLOW((i + 1) % N) && OPENS((i + 1) % N) ->
       copy_store((i + 1) % N) }
  :: d_step { !CAN_FOLLOW(i) && CAN_FOLLOW((i + 2) % N) && OPENS((i + 2) % N) ->
       copy_store((i + 2) % N) }
#ifdef TRIMMED_ROUND
  :: d_step { CAN_FOLLOW(i) -> trimmed = S.position }
#else
  :: d_step { S.certified_position > trimmed -> trimmed = S.certified_position }
#endif
#ifdef VOLATILE_ROUNDS
  :: S.own = NONE
#endif
#ifdef VOLATILE_DISPUTE
  :: S.disputes = 0
#endif
  :: d_step { SERVES(i) && S.digest -> assert(!is_unlogged && !refuters[i]) }
  od
}
