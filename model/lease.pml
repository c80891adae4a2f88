/*
 * The lease on one name, between an office, a rival office and one shard.
 *
 * The office has one renewal and one other request in progress. The shard handles each after any delay,
 * and the request or its reply may be lost. The rival's link is perfect. In each tick every clock advances
 * by 1 or 2, which is a drift of one third. With FROZEN_CLOCK the office's clock may also stand still;
 * then only fencing is checked. Each BUG_ macro removes one rule.
 */

#define TERM 2
#ifdef BUG_NO_MARGIN
#define REGRANT_WAIT TERM
#else
#define REGRANT_WAIT (2 * TERM)
#endif
#define MAX_FENCE 5
#define MAX_VERSION 3

mtype = { NONE, OFFICE, RIVAL, HEARTBEAT, OPEN_SESSION, ACQUIRE, RELEASE, COMMIT };

/* The shard. */
mtype holder = NONE;
byte fence, head;
byte sessionAge;        /* since the last renewal was received */
bool isSessionExpired;
bool isGenerationKnown; /* the office has received the reply to its last OpenSession */
byte revokedFence;      /* after the office's revocation cursor */

/* The office. */
byte heldFence, cachedHead;
byte termAge = TERM;    /* since the last answered renewal was sent */
byte saveFence;         /* of the uncommitted save, or 0 */

/* Its calls. */
mtype renewal = NONE, request = NONE;
bool isRenewalHandled, isRequestHandled, isRequestOutdated;
byte renewalAge, renewalRevocation, requestFence, requestHead;

#define isLeaseValid (heldFence != 0 && termAge < TERM)
#define advanceClock(age, limit, step) age = (age + step > limit -> limit : age + step)
#if defined(BUG_HEARTBEAT_REVIVES)
#define isSessionActive isGenerationKnown
#elif defined(BUG_NO_GENERATION)
#define isSessionActive (!isSessionExpired)
#else
#define isSessionActive (isGenerationKnown && !isSessionExpired)
#endif
#ifdef BUG_NO_FENCE_CHECK
#define isFenceCurrent true
#else
#define isFenceCurrent (holder != NONE && saveFence == fence)
#endif

inline endRenewal() { renewal = NONE; isRenewalHandled = false; renewalAge = 0; renewalRevocation = 0 }

inline endRequest() { request = NONE; isRequestHandled = false; isRequestOutdated = false; requestFence = 0; requestHead = 0 }

active proctype Office() {
  do
  :: d_step { renewal == NONE -> renewal = HEARTBEAT }
  :: d_step { renewal == NONE -> renewal = OPEN_SESSION }
  :: d_step { isRenewalHandled ->
       if
       :: renewal == OPEN_SESSION ->
          heldFence = (heldFence <= renewalRevocation -> 0 : heldFence);
          revokedFence = (revokedFence == renewalRevocation -> 0 : revokedFence);
          isGenerationKnown = true; isRequestOutdated = request == ACQUIRE
       :: else
       fi;
#ifdef BUG_TERM_FROM_REPLY
       renewalAge = 0;
#endif
       termAge = (renewalAge < termAge -> renewalAge : termAge);
       endRenewal() }

  :: d_step { request == NONE && heldFence == 0 && saveFence == 0 -> request = ACQUIRE }
  :: d_step { request == NONE && saveFence != 0 -> request = COMMIT }
  :: d_step { request == NONE && heldFence != 0 && saveFence == 0 ->
       request = RELEASE; requestFence = heldFence;
#ifndef BUG_RELEASE_BEFORE_SURRENDER
       heldFence = 0
#endif
     }
  :: d_step { isRequestHandled ->
#ifdef BUG_LATE_GRANT_USED
       isRequestOutdated = false;
#endif
       if
       :: request == ACQUIRE && !isRequestOutdated -> heldFence = requestFence; cachedHead = requestHead
       :: request == RELEASE -> heldFence = 0
       :: else
       fi;
       endRequest() }

  /* A lost message, a refusal or a restart. */
  :: d_step { endRenewal() }
  :: d_step { endRequest() }

  /* A write-open and a save. */
  :: d_step { isLeaseValid && saveFence == 0 && head < MAX_VERSION ->
#ifndef FROZEN_CLOCK
       assert(holder == OFFICE);    /* at most one office has a valid lock */
       assert(cachedHead == head);  /* a write-open sees the last commit */
#endif
       saveFence = heldFence }
  od
}

active proctype Shard() {
  do
  :: d_step { !isRenewalHandled && (renewal == OPEN_SESSION || renewal == HEARTBEAT && isSessionActive) ->
       if :: renewal == OPEN_SESSION -> isGenerationKnown = false; renewalRevocation = revokedFence :: else fi;
       sessionAge = 0; isSessionExpired = false; isRenewalHandled = true }
  :: d_step { sessionAge >= REGRANT_WAIT -> isSessionExpired = true }

  :: d_step { !isRequestHandled && request == ACQUIRE && isSessionActive && (holder == OFFICE || holder == NONE && fence < MAX_FENCE) ->
       fence = fence + (holder == NONE); holder = OFFICE; requestFence = fence; requestHead = head; isRequestHandled = true }
  :: d_step { !isRequestHandled && request == RELEASE ->
       holder = (holder == OFFICE && requestFence == fence -> NONE : holder); isRequestHandled = true }
  :: d_step { !isRequestHandled && request == COMMIT ->
       if
       :: isFenceCurrent && cachedHead == head ->
          assert(holder == OFFICE); /* a stale fence never commits */
          head++; cachedHead = head
       :: else                      /* the save becomes a conflict copy */
       fi;
       saveFence = 0; isRequestHandled = true }
  od
}

active proctype Rival() {
  do
  :: d_step { fence < MAX_FENCE && (holder == NONE || holder == OFFICE && isSessionExpired) ->
#ifndef FROZEN_CLOCK
       assert(!isLeaseValid); /* nothing is granted before the term and its margin have passed */
#endif
       revokedFence = (holder == OFFICE -> fence : revokedFence); fence++; holder = RIVAL }
  :: d_step { holder == RIVAL && head < MAX_VERSION -> head++ }
  :: d_step { holder == RIVAL -> holder = NONE }
  od
}

active proctype Time() {
  byte step;
  do
  :: atomic {
       if
       :: step = 1
       :: step = 2
#ifdef FROZEN_CLOCK
       :: step = 0
#endif
       fi;
       advanceClock(termAge, TERM, step);
       if :: renewal != NONE -> advanceClock(renewalAge, TERM, step) :: else fi;
       if :: step = 1 :: step = 2 fi;
       advanceClock(sessionAge, REGRANT_WAIT, step);
       step = 0 }
  od
}
