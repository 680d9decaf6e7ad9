/*
 * Raft in a group of three, whose leader may demote replica 2 and promote it again. Run model/check.
 *
 * A replica that restarts cannot tell whether its disk is old. It stays out until every other voter has reported,
 * and so need not wait for one that is demoted. One restart in a run may come with an old or empty disk.
 *
 * As in etcd's library, a change of members takes effect at a replica once that knows it to be committed. A step
 * is a whole call, but a vote or an acknowledgement may be counted long after its sender has forgotten it.
 */

#define TERMS   3
#define ENTRIES 3
#define MEMBER  2  /* the replica that may be demoted */

#define WRITE   0
#define DEMOTE  1
#define PROMOTE 2
#define ENTRY(term, kind) ((term) * 4 + (kind))
#define TERM(entry) ((entry) / 4)
#define KIND(entry) ((entry) % 4)

#define FOLLOWER   0
#define CANDIDATE  1
#define LEADER     2
#define RECOVERING 3

/* Answers has the votes of a candidate, or the reports of a replica that recovers, in bits. */
typedef Replica { byte term, role, answers, length, commit, log[ENTRIES], match[3]; bit voted }
Replica r[3];

/* What has been committed, the term in which each entry first was, and the terms that have had a leader. */
byte chosen[ENTRIES], chosenIn[ENTRIES], led;
bit rolledBack;
byte restarts;

#define ALL 7
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define IS(i, n, upTo, kind) ((n) < (upTo) && KIND(r[i].log[n]) == (kind))
#define COUNT(i, upTo, kind) (IS(i, 0, upTo, kind) + IS(i, 1, upTo, kind) + IS(i, 2, upTo, kind))
#define DEMOTED(i, upTo) (COUNT(i, upTo, DEMOTE) > COUNT(i, upTo, PROMOTE))
#define VOTERS(i) (DEMOTED(i, r[i].commit) -> ALL & ~(1 << MEMBER) : ALL)
#define MOST(i, set) (2 * SIZE((set) & VOTERS(i)) > SIZE(VOTERS(i)))
#define POSITION(i) (r[i].length == 0 -> 0 : TERM(r[i].log[r[i].length - 1]) * 4 + r[i].length)
#define HOLDERS(i, n) (1 << (i) | (r[i].match[0] >= (n)) | (r[i].match[1] >= (n)) << 1 | (r[i].match[2] >= (n)) << 2)

/* A replica that has its own demotion never campaigns, although it may not know that to be committed. */
#ifdef BUG_CAMPAIGN_UNTIL_DEMOTION_APPLIES
#define MAY_CAMPAIGN(i) HAS(VOTERS(i), i)
#else
#define MAY_CAMPAIGN(i) (HAS(VOTERS(i), i) && !(i == MEMBER && DEMOTED(i, r[i].length)))
#endif

/* Recovery does without a replica only if the best log that it has seen has a committed demotion, and no change after that. */
#ifdef BUG_DEMOTION_NEED_NOT_BE_COMMITTED
#define EXCUSED(i) DEMOTED(i, r[i].length)
#elif defined(BUG_PROMOTION_MUST_BE_COMMITTED)
#define EXCUSED(i) DEMOTED(i, r[i].commit)
#else
#define EXCUSED(i) (DEMOTED(i, r[i].commit) && COUNT(i, r[i].length, PROMOTE) == COUNT(i, r[i].commit, PROMOTE))
#endif
#ifdef BUG_ANY_ONE_REPORT
#define HEARD_ENOUGH(i) (SIZE(r[i].answers) > 1)
#else
#define HEARD_ENOUGH(i) ((r[i].answers | EXCUSED(i) << MEMBER) == ALL)
#endif

hidden byte n;

inline become(i, newRole) {
	r[i].role = newRole; r[i].answers = (newRole == CANDIDATE || newRole == RECOVERING -> 1 << i : 0);
	r[i].match[0] = 0; r[i].match[1] = 0; r[i].match[2] = 0
}

inline hearTerm(i, j) {
	if
	:: r[j].term > r[i].term -> r[i].term = r[j].term; r[i].voted = 0; become(i, FOLLOWER)
	:: else
	fi
}

inline copyLog(i, j, upTo) {
	r[i].length = upTo;
	for (n : 0 .. ENTRIES - 1) { r[i].log[n] = (n < r[i].length -> r[j].log[n] : 0) }
}

#define AGREE(i, j, k) (r[i].length >= (k) && r[j].length >= (k) && r[i].log[(k) - 1] == r[j].log[(k) - 1])

inline learnCommit(i, j) {
	if
	:: r[j].commit > r[i].commit && AGREE(i, j, r[j].commit) -> r[i].commit = r[j].commit
	:: else
	fi
}

inline append(i, kind) { r[i].log[r[i].length] = ENTRY(r[i].term, kind); r[i].length++ }

inline commitUpTo(i, k) {
	for (n : 0 .. k - 1) {
		assert(chosen[n] == 0 || chosen[n] == r[i].log[n]);
		chosen[n] = r[i].log[n];
		chosenIn[n] = (chosenIn[n] == 0 || chosenIn[n] > r[i].term -> r[i].term : chosenIn[n])
	}
	r[i].commit = k;
#ifdef FIND_COMMIT_AFTER_LOST_DISK
	assert(!(rolledBack && r[MEMBER].term == 0 && chosenIn[0] == 1 && chosenIn[k - 1] == 2));
#endif
#ifdef FIND_PROMOTED_REPLICA_LEADS
	assert(!(i == MEMBER && COUNT(i, k, PROMOTE)));
#endif
}

#define MAY_COMMIT(i, k) (r[i].commit < k && k <= r[i].length && TERM(r[i].log[k - 1]) == r[i].term && MOST(i, HOLDERS(i, k)))

inline alone(i) {
	if
	:: atomic { r[i].role < LEADER && r[i].term < TERMS && MAY_CAMPAIGN(i) -> d_step { r[i].term++; r[i].voted = 1; become(i, CANDIDATE) } }
	:: d_step { r[i].role == CANDIDATE && MOST(i, r[i].answers) ->
		assert(!HAS(led, r[i].term));
		for (n : 0 .. ENTRIES - 1) { assert(chosen[n] == 0 || chosenIn[n] > r[i].term || r[i].log[n] == chosen[n]) }
		led = led | 1 << r[i].term; become(i, LEADER) }
	:: d_step { r[i].role == LEADER && r[i].length < ENTRIES -> append(i, WRITE) }
	:: d_step { r[i].role == LEADER && r[i].length < ENTRIES && r[i].commit == r[i].length && i != MEMBER ->
		append(i, (DEMOTED(i, r[i].length) -> PROMOTE : DEMOTE)) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 1) -> commitUpTo(i, 1) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 2) -> commitUpTo(i, 2) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 3) -> commitUpTo(i, 3) }
	:: d_step { restarts < RESTARTS -> restarts++; become(i, RECOVERING) }
	:: atomic { restarts < RESTARTS && !rolledBack ->
		restarts++; rolledBack = 1; become(i, RECOVERING); r[i].term = 0;
		do
		:: r[i].length > 0 -> r[i].length--; r[i].log[r[i].length] = 0
		:: break
		od;
		r[i].commit = (r[i].commit < r[i].length -> r[i].commit : r[i].length);
		r[i].term = POSITION(i) / 4 }
	:: d_step { r[i].role == RECOVERING && HEARD_ENOUGH(i) -> r[i].voted = 1; become(i, FOLLOWER) }
	fi
}

#define MAY_APPEND(i, j, k) (r[i].role == LEADER && r[j].role != RECOVERING && r[j].term <= r[i].term && k <= r[i].length)

inline replicate(i, j, k) {
	hearTerm(j, i); become(j, FOLLOWER);
	if
	:: !AGREE(j, i, k) -> copyLog(j, i, k)
	:: else
	fi;
	r[i].match[j] = k
}

inline calls(i, j) {
	if
	:: d_step { r[i].role == CANDIDATE && r[j].role != RECOVERING && (r[j].term < r[i].term || r[j].term == r[i].term && !r[j].voted) && POSITION(i) >= POSITION(j) ->
		hearTerm(j, i); r[j].voted = 1; r[i].answers = r[i].answers | 1 << j }
	:: d_step { MAY_APPEND(i, j, 1) -> replicate(i, j, 1) }
	:: d_step { MAY_APPEND(i, j, 2) -> replicate(i, j, 2) }
	:: d_step { MAY_APPEND(i, j, 3) -> replicate(i, j, 3) }
	:: d_step { r[i].role == LEADER && r[j].role != RECOVERING && r[j].term == r[i].term -> learnCommit(j, i) }
	/* The program keeps the best reported log as a floor for its votes. Taking a copy of it gives the same votes. */
	:: d_step { r[i].role == RECOVERING && !HAS(r[i].answers, j) ->
		r[i].answers = r[i].answers | 1 << j;
		r[i].term = (r[j].term > r[i].term -> r[j].term : r[i].term);
		if
		:: POSITION(j) > POSITION(i) -> copyLog(i, j, r[j].length)
		:: else
		fi;
		learnCommit(i, j) }
	fi
}

active proctype world() {
	/* Replica 0 leads in the first term. */
	d_step { r[0].term = 1; r[0].role = LEADER; r[0].voted = 1; r[1].term = 1; r[1].voted = 1; led = 2 }
end:	do
	:: alone(0) :: alone(1) :: alone(2)
	:: calls(0, 1) :: calls(0, 2) :: calls(1, 0) :: calls(1, 2) :: calls(2, 0) :: calls(2, 1)
	od
}
