/*
 * The steps of a partner's parent, and its faults. It decides nothing about the attempt: orders go
 * down, and reports go up. CLOCKS, RESTORES and GONE add faults, each of which comes at most once.
 */

#ifdef BUG_HOST_ACKS_LEASES
#define newer_report (differ(relayed, child[1]) && child[1].lease >= relayed.lease)
#else
#define newer_report differ(relayed, child[1])
#endif

byte drifted_revision;

#define serving (inner_open && guest != FORGOTTEN)

inline pass_on(kind, value) {
	guest = (guest == NO_ROW && kind == hold -> UNSAVED : guest);
#ifdef BUG_HOST_ACKS_LEASES
	relayed.lease = (kind == extend -> value : relayed.lease);
#endif
	if
	:: serving -> down[INNER]!kind, value
	:: else
	fi
}

/* The home's link to a cluster closes with either hop. */
inline cut_inner() {
	inner_open = 0; lose(down[INNER]); clear(relayed); begin_count(LINK_LEASE);
	cut(1); end_round()
}

inline open_inner() {
	inner_open = 1;
#ifdef BUG_HOST_ENDS_THE_DOUBT
	counting = 0; begin_count(LINK_LEASE);
#endif
	if
	:: guest == NO_ROW && !is_free(1) ->
		down[INNER]!release, 0;
		/* A change of the host's leader must undo no start that was shown. */
		assert(!shown)
	:: else
	fi
}

inline change_skew() {
	if
	:: skew = MOST_SKEW
	:: skew = -MOST_SKEW
	fi
}

active proctype Host() {
	mtype kind;
	byte value;
end:
	do
	:: d_step { nempty(down[1]) && nfull(down[INNER]) -> down[1]?kind, value; pass_on(kind, value); kind = 0; value = 0 }
	:: d_step { guest == UNSAVED -> guest = SAVED }
	:: d_step { serving && may_relay && newer_report -> copy(relayed, child[1]) }
	/* That a hold was taken binds nobody, and so waits for no disk. */
	:: d_step { serving && !may_relay && child[1].tentative != relayed.tentative -> relayed.tentative = child[1].tentative }
	:: d_step { !inner_open && guest != FORGOTTEN -> open_inner() }
	:: d_step { stormy && inner_open -> cut_inner() }
	/* The host changes leader. */
	:: d_step { stormy && guest == UNSAVED -> guest = NO_ROW; cut_inner() }
#ifdef BUG_HOST_OPENS_THE_GATE
	:: d_step { serving && empty(down[INNER]) && relayed.phase == READY && !newer_report -> down[INNER]!go, 0 }
#endif
#ifdef BUG_HOST_EXTENDS_LEASES
	:: d_step { serving && empty(down[INNER]) && relayed.started && granted[1] < LIMIT -> down[INNER]!extend, LIMIT }
#endif
#ifdef CLOCKS
	/* Drift ends no session, and is too slow to matter between arming and the start. */
	:: atomic { !skew && stage == DECIDED && now < T(decided) - ARM_AHEAD -> change_skew(); measured = skew
#ifdef FIND_SUCCESS_AFTER_DRIFT
		; drifted_revision = decided
#endif
	}
	/* The home names a start afresh. */
	:: d_step { stage == DECIDED && open[1] && heard[1].phase == COMMITTED && echoed != measured && pinned[decided] != measured && empty(down[1]) && empty(down[INNER]) ->
		send(1, retime, 3 * (measured + MOST_SKEW) + decided) }
	/* A step of either site's clock. */
#ifdef BUG_SESSION_OUTLIVES_A_STEP
	:: atomic { !skew && stormy -> change_skew() }
#else
	:: atomic { !skew && stormy -> change_skew(); measured = skew; cut_inner() }
#endif
#endif
#ifdef RESTORES
	/* The host's holds go, and a piece may run on without it. It says of any attempt that nothing of it is there. */
	:: d_step { stormy && guest != FORGOTTEN ->
		cut_inner(); guest = FORGOTTEN; relayed.phase = ENDED;
		if
		:: child[1].phase != GOING -> give_up(1)
		:: else
		fi }
	/* The home forgets the attempt, and tells nobody. */
	:: d_step { stormy && stage != LEFT -> cut(0); cut(1); unsaved = 0; leave() }
#endif
#ifdef GONE
	:: d_step { !gone && now < LAST - LINK_LEASE ->
		gone = 1; cut(1); end_round();
		if
		:: !inner_open -> begin_count(LINK_LEASE)
#ifndef BUG_HOST_COUNTS_THE_SILENCE
		:: inner_open -> down[INNER]!doubt, LINK_LEASE
#endif
		:: else
		fi }
#endif
	od
}
