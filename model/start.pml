/*
 * One attempt of a two-cluster workflow: hold, commit, move, cancel, the start
 * gate and leases. Run model/check.
 *
 * Time passes in ticks, and may do so between any two steps, so every message
 * and every process can be late by any amount. Each BUG_ switch takes one
 * safeguard out of the design. With PARTNER, the second cluster belongs to
 * another site, which partner.pml describes. With URGENT, both clusters must
 * first be cleared of other jobs, as in urgent.pml.
 */

#define ARM_AHEAD 1
#define DEADLINE 1  /* how long after T an agent may start a piece */
#define LEASE    2  /* the first lease, and the step by which leases grow */
#ifndef LIMIT
#define LIMIT    5  /* a piece completes this long after T */
#endif
#define LAST     (LIMIT + 4)  /* the last tick */

/* Revision 2 is a move, unless revision 1 was aborted. */
#define T(revision) ((revision) == 1 -> 3 : 1)
#define BOTH(test)   (test(0) && test(1))
#define EITHER(test) (test(0) || test(1))

#ifdef PARTNER
#define HOPS 3
#else
#define HOPS 2
#endif

byte now;

/* Faults come in any number until the last tick. Then all heals. */
#define stormy (now < LAST)

/* A child's state, and so also a report of it. */
#define UNHELD    0
#define COMMITTED 1
#define READY     2
#define GOING     3
#define ENDED     4
typedef Report { byte phase, revision, tentative, lease; bit lasting, started, completed }

/*
 * A link is an ordered session, which may end at any moment. Reports need no
 * channel: each is a copy of the child's state, which the parent may act on late.
 */
mtype = { hold, commit, abort, go, extend, release, doubt, evict, retime };
chan down[HOPS] = [8] of { mtype, byte };

/* What the parent has saved. */
#define OPEN     0
#define DECIDED  1
#define GO       2
#define STARTED  3
#define STOPPING 4
#define LEFT     5  /* cancelled, completed, or given up for a new attempt */
byte stage, decided, offered, shown;
bit must_not_run;  /* set by a requeue, or by a cancel before go */

/* What the parent's leader holds in memory. */
Report heard[2];
byte round, sent_lease[2];
bit unsaved;  /* the children have been told of a decision that is not saved yet */
bit open[2], sent_go[2], sent_release[2];

Report child[HOPS];
bit killing[2];
byte granted[2];

/* What really happens on the nodes. Leases count from T. */
bit running[2], expired[2];
byte lease[2];

inline copy(to, from) {
	to.phase = from.phase; to.revision = from.revision; to.tentative = from.tentative; to.lasting = from.lasting;
	to.lease = from.lease; to.started = from.started; to.completed = from.completed
}

inline clear(report) {
	report.phase = 0; report.revision = 0; report.tentative = 0; report.lasting = 0;
	report.lease = 0; report.started = 0; report.completed = 0
}

#define differ(a, b) (a.phase != b.phase || a.revision != b.revision || a.tentative != b.tentative || \
	a.lasting != b.lasting || a.lease != b.lease || a.started != b.started)

inline lose(messages) {
	do
	:: nempty(messages) -> messages?_, _
	:: empty(messages) -> break
	od
}

#define me child[i]
#define is_free(i) (child[i].tentative == 0 && (child[i].phase == UNHELD || child[i].phase == ENDED))

inline drop_tentative(i) { me.tentative = 0; me.lasting = 0 }

inline give_up(i) { me.phase = ENDED; drop_tentative(i) }

/* All that depends on whether a cluster is the site's own. */
#ifdef PARTNER
#include "partner.pml"
#else
#define orders(i)    down[i]        /* where the child's orders come from */
#define reported(i)  child[i]       /* what the parent can hear of it */
#define reachable(i) true           /* whether a session can open */
#define believed(i)  true           /* whether its reports are of this attempt */
#define in_step(i)   true           /* whether the parent knows that its T is the parent's */
#define error(i)     0              /* how much later its T really comes */
#define may_tick     true
#define on_tick      skip
#define on_offer     skip
#define on_arm(i)    skip
#define on_hear(i)   skip
#endif

#ifdef URGENT
#include "urgent.pml"
#else
#define cleared(i)      true
#define forget_evict(i) skip
#define on_commit(i)    skip
#define on_start(i)     skip
#define order_eviction(i)
#define clear_hold(i)
#endif

#define begins(i) (T(child[i].revision) + error(i))

inline send(i, kind, value) {
	if
	:: open[i] -> down[i]!kind, value
	:: else
	fi
}

inline send_both(kind, value) { send(0, kind, value); send(1, kind, value) }

inline end_round() {
	if
	:: round -> send_both(abort, round); round = 0
	:: else
	fi
}

inline forget_sent(i) { sent_go[i] = 0; sent_release[i] = 0; sent_lease[i] = 0; forget_evict(i) }

inline forget(i) { forget_sent(i); clear(heard[i]) }

inline leave() {
	end_round(); send_both(release, 0);
	stage = LEFT; offered = 0; shown = 0; forget(0); forget(1)
}

#define is_open(i)   open[i]
#define holds(i)     (open[i] && heard[i].tentative == round && (stage == OPEN || heard[i].lasting))
#define committed(i) (heard[i].revision == decided)
#define ended(i)     (heard[i].phase == ENDED)
#define started(i)   heard[i].started
#define completed(i) heard[i].completed
#define lost(i)      (ended(i) && !completed(i))
#define silent(i)    (!open[i])
#define known(i)     (completed(i) -> LIMIT : (heard[i].lease > LEASE -> heard[i].lease : LEASE))
#define shortest     (known(0) < known(1) -> known(0) : known(1))

#ifdef BUG_READY_AT_ANY_REVISION
#define ready(i) (open[i] && heard[i].phase == READY)
#else
#define ready(i) (open[i] && heard[i].phase == READY && committed(i) && in_step(i))
#endif

#ifdef BUG_ONE_CONFIRMATION
#define grant LIMIT
#else
#define grant (shortest + LEASE < LIMIT -> shortest + LEASE : LIMIT)
#endif

#ifdef BUG_PROMISE_ON_UNSAVED_HOLD
#define bound(i) (committed(i) || !shown && heard[i].tentative == decided)
#else
#define bound(i) (committed(i) || !shown && heard[i].tentative == decided && heard[i].lasting)
#endif

/* A child keeps a start, or else has given the attempt up for a cause of its own. */
#define keeps(i) (child[i].revision == shown || child[i].tentative == shown && child[i].lasting || child[i].phase == ENDED)

#ifdef BUG_PROMISE_BEFORE_COMMITS
#define acknowledged true
#elif defined(BUG_PROMISE_BEFORE_SAVED)
#define acknowledged BOTH(bound)
#else
#define acknowledged (BOTH(bound) && !unsaved)
#endif

#ifdef BUG_MOVE_BEFORE_SAVED
#define told_early true
#else
#define told_early (stage == OPEN)
#endif

#ifdef BUG_LEASE_BEFORE_ALL_STARTED
#define all_started EITHER(started)
#else
#define all_started BOTH(started)
#endif

#ifdef BUG_REQUEUE_BEFORE_DEAD
#define surely_dead EITHER(ended)
#else
#define surely_dead BOTH(ended)
#endif

#define before_go (stage == OPEN || stage == DECIDED && !unsaved)
#define after_go  (stage == GO || stage == STARTED)
#define may_offer (stage == OPEN && BOTH(committed) || stage == DECIDED && shown == decided && now < T(decided) - ARM_AHEAD)

active proctype Parent() {
end:
	do
	:: d_step { may_offer && !round && offered < 2 && BOTH(is_open) ->
		offered++; round = offered; on_offer; send_both(hold, round) }
	:: d_step { round && may_offer && BOTH(holds) ->
		unsaved = told_early; stage = DECIDED; decided = round; round = 0; send_both(commit, decided) }
	:: d_step { unsaved -> unsaved = 0 }
	/* A refusal, or a timeout. */
	:: d_step { round -> end_round() }
	:: d_step { stage == DECIDED && shown != decided && acknowledged ->
		shown = decided;
		assert(BOTH(keeps)) }
	:: d_step { stage == DECIDED && !unsaved && !round && BOTH(ready) && now <= T(decided) + DEADLINE -> stage = GO }
	/* A cancel. Or giving up, which before go is allowed for any reason at all. */
	:: d_step { before_go -> leave(); must_not_run = 1 }
	/* A cancel after go, or the end of a workflow that completed. */
	:: d_step { after_go || stage == STOPPING -> leave() }
	:: d_step { stage == GO && all_started -> stage = STARTED }
	:: d_step { after_go && EITHER(lost) -> stage = STOPPING }
	:: d_step { stage == STOPPING && surely_dead -> leave(); must_not_run = 1 }
#ifdef BUG_REQUEUE_ON_SILENCE
	:: d_step { after_go && EITHER(silent) -> leave(); must_not_run = 1 }
#endif
	od
}

inline reconcile(i) {
	if
	:: heard[i].tentative && heard[i].tentative == decided -> send(i, commit, decided)
	:: heard[i].tentative && heard[i].tentative != decided -> send(i, abort, heard[i].tentative)
	:: else
	fi
}

#ifdef BUG_NO_RELEASE_ON_RETURN
#define release_unknown(i) skip
#else
#define release_unknown(i) send(i, release, 0)
#endif

#define outdated(i) (believed(i) && differ(heard[i], reported(i)))

inline hear(i) {
	if
	:: believed(i) -> copy(heard[i], reported(i)); on_hear(i)
	:: else
	fi
}

/* The parent's side of one link. A session opens with the child's inventory. */
proctype Link(bit i) {
end:
	do
	:: d_step { !open[i] && reachable(i) && stage != LEFT -> open[i] = 1; hear(i); reconcile(i) }
	:: d_step { !open[i] && reachable(i) && stage == LEFT -> open[i] = 1; release_unknown(i) }
	:: d_step { open[i] && stage != LEFT && outdated(i) -> hear(i) }
	:: d_step { stage == GO && ready(i) && !sent_go[i] -> sent_go[i] = 1; send(i, go, decided) }
	:: d_step { stage == STARTED && open[i] && !EITHER(lost) && known(i) < grant && sent_lease[i] < grant ->
		sent_lease[i] = grant; send(i, extend, sent_lease[i]) }
	:: d_step { stage == STOPPING && open[i] && !sent_release[i] -> sent_release[i] = 1; send(i, release, 0) }
	order_eviction(i)
	od
}

inline obey(i, kind, value) {
	if
	:: kind == hold && me.phase <= COMMITTED -> me.tentative = value; me.lasting = 0
	:: kind == commit && me.tentative == value -> me.phase = COMMITTED; me.revision = value; drop_tentative(i); on_commit(i)
	:: kind == abort && me.tentative == value -> drop_tentative(i)
	:: kind == go && me.phase == READY -> me.phase = GOING
	:: kind == extend && value > granted[i] ->
		granted[i] = value
#ifdef BUG_CHILD_ACKS_FOR_AGENT
		; me.lease = value
#endif
	:: kind == release && me.phase == GOING -> killing[i] = 1
	:: kind == release && me.phase != GOING -> give_up(i)
#ifdef URGENT
	:: kind == evict -> evicts_for[i] = value
#endif
#ifdef PARTNER
	:: kind == doubt -> begin_count(value)
	:: kind == retime && may_retime && value % 3 == me.revision -> pinned[me.revision] = value / 3 - MOST_SKEW
#endif
	:: else
	fi
}

proctype Child(bit i) {
	mtype kind;
	byte value;
end:
	do
	:: d_step { nempty(orders(i)) -> orders(i)?kind, value; obey(i, kind, value); kind = 0; value = 0 }
	:: d_step { me.phase == COMMITTED && cleared(i) && now >= begins(i) - ARM_AHEAD ->
		me.phase = READY; on_arm(i); drop_tentative(i) }
	:: d_step { me.tentative && !me.lasting -> me.lasting = 1 }
	/* A hold is lost before it is saved, or yields to priority, to lost nodes or to a long outage. */
	:: d_step { stormy && me.tentative && !me.lasting -> drop_tentative(i) }
	:: d_step { stormy && (me.lasting || me.phase == COMMITTED || me.phase == READY) -> give_up(i) }
	clear_hold(i)
	od
}

#ifdef BUG_GO_WITHOUT_DEADLINE
#define in_time(i) true
#else
#define in_time(i) (now <= begins(i) + DEADLINE)
#endif

/* The agent hears from its child as late as it pleases. */
proctype Agent(bit i) {
end:
	do
	:: d_step { me.phase == GOING && !me.started && now >= begins(i) && in_time(i) ->
		running[i] = 1; lease[i] = LEASE; me.started = 1; on_start(i);
		assert(T(decided) <= now && now <= T(decided) + DEADLINE);
		assert(!must_not_run) }
	:: d_step { running[i] && lease[i] < granted[i] -> lease[i] = granted[i]; me.lease = lease[i] }
	:: d_step { me.phase == GOING && (killing[i] || !me.started && !in_time(i)) -> running[i] = 0; give_up(i) }
	od
}

/* The watchdog is the one thing that is never late. */
inline watch(i) {
	if
	:: running[i] && now >= begins(i) + lease[i] ->
		running[i] = 0; me.completed = (lease[i] >= LIMIT); expired[i] = !me.completed; give_up(i)
	:: else
	fi
}

/* A piece whose partner never started, or ran out of lease, follows within LEASE. */
#define abandoned(i) (running[i] && \
	(!child[1 - i].started && now >= T(decided) + LEASE || \
	 expired[1 - i] && now >= T(decided) + lease[1 - i] + LEASE))

active proctype Clock() {
end:
	do
	:: d_step { now < LAST && may_tick -> now++; watch(0); watch(1); on_tick; assert(!EITHER(abandoned)) }
	od
}

inline cut(i) { open[i] = 0; forget_sent(i); lose(down[i]) }

inline fail_over() {
	cut(0); cut(1); forget(0); forget(1); round = 0;
	if
	:: unsaved -> decided = (shown < decided -> shown : 0); stage = (decided -> DECIDED : OPEN); unsaved = 0
	:: else
	fi;
	/* What was shown is still decided, or else a move that every child can be told to make. */
	assert(!shown || shown <= decided && child[0].revision <= decided && child[1].revision <= decided);
#ifdef BUG_GO_NOT_SAVED
	stage = (stage == GO -> DECIDED : stage)
#endif
}

#ifdef PARTNER
#include "host.pml"
#endif

#define is_running(i) running[i]

active proctype World() {
	atomic { run Link(0); run Link(1); run Child(0); run Child(1); run Agent(0); run Agent(1) }
end:
	do
	:: d_step { stormy && open[0] -> cut(0); end_round() }
	:: d_step { stormy && open[1] -> cut(1); end_round() }
	:: d_step { stormy -> fail_over() }
	/* A new attempt must not overlap this one. */
	:: must_not_run && EITHER(is_running) -> assert(!must_not_run)
#ifdef FIND_SUCCESS_AFTER_DRIFT
	:: child[0].completed && child[1].completed && drifted_revision == shown && shown -> assert(false)
#endif
#ifdef FIND_SUCCESS
	/* A design that never started anything would pass every other check. */
	:: child[0].completed && child[1].completed && shown == 2 -> assert(false)
#endif
	/* Once nothing more can happen, no hold is left. */
	:: timeout -> assert(BOTH(is_free)); break
	od
}
