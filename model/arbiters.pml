/*
 * Giving up a silent machine well before its long fence. Run model/check.
 *
 * A machine freezes a job at its short fence. Its scheduler's heartbeats put that off, and so does a quorum of its
 * arbiters, which are other agents, but only while it has not passed. The leader runs the job again once it knows
 * of one moment at which neither a heartbeat nor enough vouches were in force. Refusals only hasten that, so they are left out.
 *
 * Time passes in ticks, between any two steps, and each deadline is the ticks that are left. All clocks run alike.
 */

#define SPAN 2
#define MOST_ARBITERS 3
#define LAST_TURN 3

#define HAS(set, w) (((set) >> (w)) & 1)
#define SIZE(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define QUORUM      ((arbiters + 1) / 2)
#define IS_ON(turn) ((turn) % 2 == 1)
#define LATER(a, b) ((a) > (b) -> (a) : (b))

byte arbiters;

/* The machine. A vouch ends SPAN after it was asked for, and the worst case is that it was asked for just now. */
byte ownTurn = 1, fence = SPAN, vouch[MOST_ARBITERS];
bit following = 1;
#define VOUCHED_FOR(ticks) ((vouch[0] >= ticks) + (vouch[1] >= ticks) + (vouch[2] >= ticks) >= QUORUM)
#define RUNS (!IS_ON(ownTurn) || fence > 0)

/* The log. BeatFor is how long the last heartbeat may last. It is saved with the machine's silence. */
byte turn = 1, beatFor = SPAN;
bit turnTaken = 1, silent, givenUp, rerun;

/* The leader's memory: whether a poll is open, and which arbiters have answered that no vouch was in force when it was sent. */
bit polling, deposed;
byte quiet;

/* An arbiter knows when its last vouch ends, and so whether any has been in force since the poll was sent. It keeps nothing on disk. */
byte vouchedFor[MOST_ARBITERS], idleSincePoll;

inline arbiter(w) {
	if
	:: vouch[w] = SPAN; vouchedFor[w] = SPAN; idleSincePoll = idleSincePoll & ~(1 << w)
#ifdef BUG_VOUCH_FROM_ARRIVAL
	:: vouch[w] = SPAN /* An old one arrives. */
#endif
#ifdef BUG_NO_COMMON_MOMENT
	:: polling && vouchedFor[w] == 0 -> quiet = quiet | 1 << w
#else
	:: polling && HAS(idleSincePoll, w) -> quiet = quiet | 1 << w
#endif
#ifdef BUG_RESTART_FORGETS_VOUCHES
	:: vouchedFor[w] = 0
#else
	:: vouchedFor[w] = SPAN; idleSincePoll = idleSincePoll & ~(1 << w) /* It restarts. */
#endif
	fi
}

#ifdef BUG_VOUCH_THAWS
#define MAY_TAKE_VOUCHES true
#else
#define MAY_TAKE_VOUCHES (fence > 0)
#endif

inline machine() {
	if
	:: MAY_TAKE_VOUCHES && VOUCHED_FOR(SPAN) -> fence = SPAN
	:: MAY_TAKE_VOUCHES && VOUCHED_FOR(1) -> fence = LATER(fence, 1)
	:: ownTurn < turn -> /* A renewal arrives, however late. */
		if :: ownTurn++ :: ownTurn = turn fi;
		fence = SPAN
	fi
}

#ifdef BUG_ONE_ARBITER_IS_ENOUGH
#define ENOUGH (quiet != 0)
#else
#define ENOUGH (arbiters - SIZE(quiet) < QUORUM)
#endif

#ifdef BUG_HEARTBEAT_NOT_AWAITED
#define BEAT_IS_OVER true
#else
#define BEAT_IS_OVER (beatFor == 0)
#endif

#ifdef BUG_TURN_NOT_CONFIRMED
#define HAS_SHORT_FENCE IS_ON(turn)
#else
#define HAS_SHORT_FENCE (IS_ON(turn) && turnTaken)
#endif

inline endPoll() { polling = 0; quiet = 0; idleSincePoll = 0 }

inline leader() {
	if
	/* A heartbeat counts only if a majority has lately confirmed its leader. */
	:: !silent && following -> fence = SPAN
#ifdef BUG_DEPOSED_LEADER_RENEWS
	:: deposed && following -> fence = SPAN
#endif
	:: !silent && !givenUp -> following = 1
	:: !silent && !givenUp && turn < LAST_TURN -> turn++; turnTaken = 0
	:: !silent && ownTurn == turn -> turnTaken = 1
	:: !silent -> silent = 1; beatFor = SPAN
	:: silent -> /* A new session opens. */
		silent = 0; endPoll();
#ifndef BUG_FOLLOWS_ANY_SESSION
		following = 0
#endif
	:: silent -> givenUp = 1
	:: silent && BEAT_IS_OVER ->
		polling = 1; quiet = 0;
		idleSincePoll = (vouchedFor[0] == 0) | (vouchedFor[1] == 0) << 1 | (vouchedFor[2] == 0) << 2
	:: /* Another takes over. If no silence is saved, it counts from its own start. */
		endPoll();
#ifdef BUG_DEPOSED_LEADER_RENEWS
		deposed = 1;
#endif
#ifdef BUG_NEW_LEADER_DOES_NOT_WAIT
		silent = 1; beatFor = 0
#endif
	:: givenUp && polling && HAS_SHORT_FENCE && ENOUGH -> rerun = 1
	fi
}

inline age(deadline) { deadline = LATER(deadline, 1) - 1 }

inline tick() {
	age(fence); age(beatFor);
	age(vouch[0]); age(vouch[1]); age(vouch[2]); age(vouchedFor[0]); age(vouchedFor[1]); age(vouchedFor[2])
}

active proctype world() {
	select(arbiters : 1 .. MOST_ARBITERS);
	do
	:: atomic {
		if
		:: tick()
		:: leader()
		:: machine()
		:: arbiter(0)
		:: arbiters > 1 -> arbiter(1)
		:: arbiters > 2 -> arbiter(2)
		fi;
		assert(!(rerun && RUNS));
#ifdef FIND_RERUN_WITH_AN_ARBITER_AWAY
		assert(!(rerun && arbiters == 3 && SIZE(quiet) == 2));
#endif
#ifdef FIND_RUN_WITHOUT_SCHEDULERS
		assert(!(IS_ON(ownTurn) && turnTaken && fence > 0 && silent && beatFor == 0));
#endif
	}
	od
}
