/*
 * A copy of a group's log in another place, and a restore from it. Run model/check.
 *
 * The copy is sent committed entries only, and never votes. What an entry makes the group say, to a user or
 * to an agent, waits until the copy has it. If the copy is out of reach the group may go on without it,
 * unless REFUSES. It first tells another group, the registrar, and numbers each such absence.
 *
 * A restore is whole if nothing was ever said that the copy lacks. It may be called so only if the
 * group never goes on alone, or the registrar has survived and knows of no absence that is not over.
 * The group may have been only cut off, and so goes on after the restore.
 */

#define ENTRIES  3
#define ABSENCES 2

/* The group's log. An absence lasts from its begun to its ended, and alone says that it is in force. */
byte committed, begun, ended;
bit alone;

/* The leader's memory, and the highest entries whose answers and orders have left the group. */
byte confirmed, registered, answered, ordered;

/* The copy is sealed by a restore. */
byte copied;
bit sealed;

/* The registrar, and the ends of absences that are on their way to it, in bits. */
byte knownBegun, knownEnded, ends;
bit closed, burnt;

bit whole;

#define SAYABLE (alone -> committed : confirmed)

inline takeEnd(absence) {
	(ends >> absence) & 1 -> ends = ends & ~(1 << absence);
#ifdef BUG_END_WITHOUT_A_NUMBER
	knownEnded = knownBegun
#else
	knownEnded = (absence > knownEnded -> absence : knownEnded)
#endif
}

inline absences() {
	if
	:: begun == ended && begun < ABSENCES -> begun++
	:: begun > ended && !closed && !burnt -> knownBegun = begun; registered = begun
#ifdef BUG_ALONE_BEFORE_REGISTERED
	:: begun > ended -> alone = 1
#else
	:: begun > ended && registered == begun -> alone = 1
#endif
	/* Coming back takes two steps: wait for the copy again, and then see it catch up. */
	:: alone -> alone = 0
#ifdef BUG_END_BEFORE_CAUGHT_UP
	:: begun > ended && !alone -> ended = begun; ends = ends | 1 << ended
#elif defined(BUG_END_WHILE_ALONE)
	:: begun > ended && confirmed == committed -> ended = begun; ends = ends | 1 << ended
#else
	:: begun > ended && !alone && confirmed == committed -> ended = begun; ends = ends | 1 << ended
#endif
	:: takeEnd(1)
	:: takeEnd(2)
	:: burnt = 1
	fi
}

inline restore() {
	if
#ifdef REFUSES
	:: whole = 1
#else
	:: !burnt && knownEnded == knownBegun ->
		whole = 1;
#ifndef BUG_REGISTRAR_STAYS_OPEN
		closed = 1
#endif
#ifdef BUG_SILENCE_MEANS_WHOLE
	:: burnt -> whole = 1
#endif
#endif
	:: skip /* It is an old backup. */
	fi
}

active proctype world() {
	byte restored;
	do
	:: atomic {
		if
		:: committed < ENTRIES -> committed++
#ifdef BUG_COPY_GOES_ON_AFTER_A_RESTORE
		:: copied < committed -> copied++
#else
		:: copied < committed && !sealed -> copied++
#endif
		:: confirmed = copied
		:: answered = (SAYABLE > answered -> SAYABLE : answered)
#ifdef BUG_ORDERS_DO_NOT_WAIT
		:: ordered = committed
#else
		:: ordered = (SAYABLE > ordered -> SAYABLE : ordered)
#endif
		:: /* Another leader takes over. */
			confirmed = 0; registered = 0;
#ifdef BUG_NEW_LEADER_TRUSTS_ITS_LOG
			confirmed = committed
#endif
#ifndef REFUSES
		:: absences()
#endif
		:: !sealed -> sealed = 1; restored = copied; restore()
		fi;
		assert(!whole || answered <= restored && ordered <= restored);
#ifdef FIND_WHOLE_AFTER_AN_ABSENCE
		assert(!(whole && knownEnded == ABSENCES && answered == ENTRIES));
#endif
	}
	od
}
