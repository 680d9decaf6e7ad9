/*
 * Giving up a silent machine well before its fence. Run model/check.
 *
 * A machine runs its job only while it has a lease, from its scheduler or from most of its
 * witnesses, which are other agents. To give it up, the leader has so many witnesses stop
 * vouching that the rest make no majority, and waits until what they had granted has run out.
 *
 * Time passes in ticks, between any two steps, and each deadline is the ticks that are left. All clocks run alike.
 */

#define LEASE 1
#define WITNESSES 3

/* The machine's witnesses are a set, in bits. With none it needs no lease, and is given up only at its fence. */
#define FIRST_SET 7
#define HAS(set, w) (((set) >> (w)) & 1)
#define SIZE(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define MOST(some, set) (2 * SIZE((some) & (set)) > SIZE(set))
#define BLOCKS(some, set) ((set) != 0 && !MOST(~(some), set))
#define LATER(a, b) ((a) > (b) -> (a) : (b))

/* The machine. A grant ends LEASE after it was asked for, and the worst case is that it was asked for just now. */
byte ownSet = FIRST_SET, leaderLease = LEASE, lease[WITNESSES];
#define VOUCHING ((lease[0] > 0) | (lease[1] > 0) << 1 | (lease[2] > 0) << 2)
#define RUNS (ownSet == 0 || leaderLease > 0 || MOST(VOUCHING, ownSet))

/* The log. The machine has oldSet until it is known to have newSet. */
byte oldSet = FIRST_SET, newSet = FIRST_SET;
bit revoked;

/* The leader's memory: for how long its last renewal may last, and which witnesses have stopped, with what is left of their grants. */
byte renewedFor = LEASE, stopped, vouchedFor;
bit deposed, rerun;

/* A witness keeps nothing on disk. It vouches once a scheduler has told it, since its start, which machines are revoked. */
byte informed = FIRST_SET, refuses, grantedFor[WITNESSES];

#ifdef BUG_REVOKE_BEFORE_SAVED
#define MAY_ASK true
#else
#define MAY_ASK revoked
#endif

inline witness(w) {
	if
	:: HAS(informed, w) && !HAS(refuses, w) -> lease[w] = LEASE; grantedFor[w] = LEASE
#ifdef BUG_LEASE_FROM_ARRIVAL
	:: lease[w] = LEASE /* An old grant arrives. */
#endif
	:: MAY_ASK ->
		refuses = refuses | 1 << w;
		if
		:: stopped = stopped | 1 << w; vouchedFor = LATER(vouchedFor, grantedFor[w])
		:: skip /* The answer is lost. */
		fi
	:: /* It restarts. */
		refuses = refuses & ~(1 << w); grantedFor[w] = LEASE;
#ifdef BUG_RESTART_FORGETS_GRANTS
		grantedFor[w] = 0;
#endif
#ifndef BUG_VOUCH_AFTER_RESTART
		informed = informed & ~(1 << w)
#endif
	:: !HAS(informed, w) -> informed = informed | 1 << w; refuses = refuses | revoked << w
#ifdef BUG_DEPOSED_LEADER_INFORMS
	:: deposed -> informed = informed | 1 << w
#endif
	fi
}

#ifdef BUG_ONE_WITNESS_STOPS
#define ENOUGH (stopped != 0)
#elif defined(BUG_ONLY_THE_NEW_SET)
#define ENOUGH BLOCKS(stopped, newSet)
#elif defined(BUG_ONLY_THE_OLD_SET)
#define ENOUGH BLOCKS(stopped, oldSet)
#else
#define ENOUGH (BLOCKS(stopped, oldSet) && BLOCKS(stopped, newSet))
#endif

inline leader() {
	if
	/* A renewal, like the news for a witness, is sent only once a majority has confirmed the leader. */
	:: !revoked -> leaderLease = LEASE; renewedFor = LEASE
#ifdef BUG_DEPOSED_LEADER_RENEWS
	:: deposed -> leaderLease = LEASE
#endif
	:: !revoked -> revoked = 1
	:: !revoked && newSet == FIRST_SET -> if :: newSet = 0 :: newSet = 1 :: newSet = 3 fi
	:: ownSet == newSet -> oldSet = newSet
	:: /* Another takes over. */
		stopped = 0; vouchedFor = 0; renewedFor = LEASE;
#if defined(BUG_DEPOSED_LEADER_RENEWS) || defined(BUG_DEPOSED_LEADER_INFORMS)
		deposed = 1;
#endif
#ifdef BUG_NEW_LEADER_DOES_NOT_WAIT
		renewedFor = 0
#endif
#ifdef BUG_GRANTS_NOT_AWAITED
	:: revoked && ENOUGH && renewedFor == 0 -> rerun = 1
#else
	:: revoked && ENOUGH && renewedFor == 0 && vouchedFor == 0 -> rerun = 1
#endif
	fi
}

inline age(deadline) { deadline = LATER(deadline, 1) - 1 }

inline tick() {
	age(leaderLease); age(renewedFor); age(vouchedFor);
	age(lease[0]); age(lease[1]); age(lease[2]); age(grantedFor[0]); age(grantedFor[1]); age(grantedFor[2])
}

active proctype world() {
	do
	:: atomic {
		if
		:: tick()
		:: leader()
		:: ownSet = newSet
		:: witness(0)
		:: witness(1)
		:: witness(2)
		fi;
		assert(!(rerun && RUNS));
#ifdef FIND_RERUN_WITH_A_WITNESS_AWAY
		assert(!(rerun && oldSet == FIRST_SET && SIZE(refuses) == 2 && SIZE(stopped) == 2));
#endif
#ifdef FIND_RUN_WITHOUT_SCHEDULERS
		assert(!(RUNS && leaderLease == 0 && ownSet == FIRST_SET && SIZE(informed) == 2));
#endif
	}
	od
}
