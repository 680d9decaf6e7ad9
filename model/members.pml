/*
 * Raft in a group of three, whose leader may demote replica 2 and promote it again. Run model/check.
 *
 * A replica that restarts cannot tell whether its disk is old. It stays out until every other voter has reported,
 * and so need not wait for one that is demoted. One replica restarts, with any older part of its log, or none.
 *
 * As in etcd's library, a change of members takes effect at a replica once that knows it to be committed. A step
 * is a whole call, but a vote or an acknowledgement may be counted long after its sender has forgotten it.
 */

#define TERMS  3
#define MEMBER 2  /* the replica that may be demoted */

/* With PROMOTION the search begins after a demotion, and otherwise before it. */
#ifdef PROMOTION
#define ENTRIES 5
#else
#define ENTRIES 3
#endif

#define WRITE  0
#define CHANGE 1
#define ENTRY(term, kind) ((term) * 2 + (kind))
#define TERM(entry) ((entry) / 2)
#define KIND(entry) ((entry) % 2)

/* The members, by how many changes there have been. A demotion takes two: it enters a joint configuration, and leaves it. So does a promotion. */
#define JOINT   1
#define DEMOTED 2
#define PROMOTED 4

#define FOLLOWER   0
#define CANDIDATE  1
#define LEADER     2
#define RECOVERING 3

/* Answers has the votes of a candidate, or the reports of a replica that recovers, in bits. Agreed and latest are the
 * most changes that any of those reports knows to be committed, and has in its log. */
typedef Replica { byte term, role, answers, agreed, latest, length, commit, log[ENTRIES], match[3]; bit voted }
Replica r[3];

/* What has been committed, the term in which each entry first was, and the terms that have had a leader. */
byte chosen[ENTRIES], chosenIn[ENTRIES], led;
bit rolledBack;

#define ALL 7
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define CHANGES(i, n, upTo) ((n) < (upTo) && KIND(r[i].log[(n) % ENTRIES]) == CHANGE)
#define STAGE(i, upTo) (CHANGES(i, 0, upTo) + CHANGES(i, 1, upTo) + CHANGES(i, 2, upTo) + CHANGES(i, 3, upTo) + CHANGES(i, 4, upTo))
#define APPLIED(i) STAGE(i, r[i].commit)
#define LATEST(i)  STAGE(i, r[i].length)
#define MOST(i, set) (APPLIED(i) % PROMOTED == 0 -> SIZE(set) > 1 : ((set) | 1 << MEMBER) == ALL)
#define MAY_CAMPAIGN(i) (i != MEMBER || APPLIED(i) != DEMOTED)
#define POSITION(i) (r[i].length == 0 -> 0 : TERM(r[i].log[r[i].length - 1]) * 8 + r[i].length)
#define HOLDERS(i, n) (1 << (i) | (r[i].match[0] >= (n)) | (r[i].match[1] >= (n)) << 1 | (r[i].match[2] >= (n)) << 2)

/*
 * Recovery does without a replica only if some log that it has heard of has left the joint configuration, for certain,
 * and none has a change after that. Both others had then applied the first change, and count on no word of that replica.
 */
#ifdef BUG_DEMOTION_IN_ONE_STEP
#define EXCUSED(i) (r[i].agreed >= JOINT && r[i].latest <= DEMOTED)
#elif defined(BUG_DEMOTION_NEED_NOT_BE_COMMITTED)
#define EXCUSED(i) (r[i].latest == DEMOTED)
#else
#define EXCUSED(i) (r[i].agreed == DEMOTED && r[i].latest == DEMOTED)
#endif
/* A replica that cannot campaign sets no floor for the others, or its longer log could stop every election. */
#ifdef BUG_ONLY_OLD_VOTERS_SET_A_FLOOR
#define SETS_FLOOR(j) (j != MEMBER || APPLIED(j) == 0 || APPLIED(j) == PROMOTED)
#else
#define SETS_FLOOR(j) MAY_CAMPAIGN(j)
#endif
#ifdef BUG_ANY_ONE_REPORT
#define HEARD_ENOUGH(i) (SIZE(r[i].answers) > 1)
#else
#define HEARD_ENOUGH(i) ((r[i].answers | EXCUSED(i) << MEMBER) == ALL)
#endif

hidden byte n;

inline become(i, newRole) {
	r[i].role = newRole; r[i].answers = (newRole == CANDIDATE || newRole == RECOVERING -> 1 << i : 0);
	r[i].agreed = 0; r[i].latest = 0; r[i].match[0] = 0; r[i].match[1] = 0; r[i].match[2] = 0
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
	do
	:: r[i].commit < r[j].commit && AGREE(i, j, r[i].commit + 1) -> r[i].commit++
	:: else -> break
	od;
	skip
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
	assert(!(rolledBack && r[MEMBER].term == 0 && chosenIn[k - 1] == 2));
#endif
#ifdef FIND_PROMOTED_REPLICA_LEADS
	assert(!(i == MEMBER && APPLIED(i) == PROMOTED));
#endif
}

#define MAY_COMMIT(i, k) (r[i].commit < k && k <= r[i].length && TERM(r[i].log[k - 1]) == r[i].term && MOST(i, HOLDERS(i, k)))

inline noteMembers(i, j) {
	r[i].agreed = (APPLIED(j) > r[i].agreed -> APPLIED(j) : r[i].agreed);
	r[i].latest = (LATEST(j) > r[i].latest -> LATEST(j) : r[i].latest)
}

inline alone(i) {
	if
	:: atomic { r[i].role < LEADER && r[i].term < TERMS && MAY_CAMPAIGN(i) -> d_step { r[i].term++; r[i].voted = 1; become(i, CANDIDATE) } }
	:: d_step { r[i].role == CANDIDATE && MOST(i, r[i].answers) ->
		assert(!HAS(led, r[i].term));
		for (n : 0 .. ENTRIES - 1) { assert(chosen[n] == 0 || chosenIn[n] > r[i].term || r[i].log[n] == chosen[n]) }
		led = led | 1 << r[i].term; become(i, LEADER) }
	:: d_step { r[i].role == LEADER && r[i].length < ENTRIES && (r[i].length == 0 || r[i].log[r[i].length - 1] != ENTRY(r[i].term, WRITE)) -> append(i, WRITE) }
	:: d_step { r[i].role == LEADER && r[i].length < ENTRIES && r[i].commit == r[i].length && LATEST(i) < PROMOTED -> append(i, CHANGE) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 1) -> commitUpTo(i, 1) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 2) -> commitUpTo(i, 2) }
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 3) -> commitUpTo(i, 3) }
#ifdef PROMOTION
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, 4) -> commitUpTo(i, 4) }
#endif
	:: d_step { r[i].role == LEADER && MAY_COMMIT(i, ENTRIES) -> commitUpTo(i, ENTRIES) }
	:: atomic { !rolledBack ->
		rolledBack = 1; become(i, RECOVERING); r[i].term = 0;
		do
		:: r[i].length > 0 -> r[i].length--; r[i].log[r[i].length] = 0
		:: break
		od;
		r[i].commit = (r[i].commit < r[i].length -> r[i].commit : r[i].length);
		r[i].term = POSITION(i) / 8; noteMembers(i, i) }
	:: d_step { r[i].role == RECOVERING && HEARD_ENOUGH(i) -> r[i].voted = 1; become(i, FOLLOWER) }
	fi
}

/* Entries come with the leader's commit index. */
inline replicate(i, j) {
	hearTerm(j, i); become(j, FOLLOWER);
	copyLog(j, i, r[i].length);
	r[i].match[j] = r[i].length;
	learnCommit(j, i)
}

inline calls(i, j) {
	if
	:: d_step { r[i].role == CANDIDATE && r[j].role != RECOVERING && (r[j].term < r[i].term || r[j].term == r[i].term && !r[j].voted) && POSITION(i) >= POSITION(j) ->
		hearTerm(j, i); r[j].voted = 1; r[i].answers = r[i].answers | 1 << j }
	:: d_step { r[i].role == LEADER && r[i].length > 0 && r[j].role != RECOVERING && r[j].term <= r[i].term -> replicate(i, j) }
	/* The program keeps the best reported log as a floor for its votes. Taking a copy of it gives the same votes. */
	:: d_step { r[i].role == RECOVERING && !HAS(r[i].answers, j) ->
		r[i].answers = r[i].answers | 1 << j;
		r[i].term = (r[j].term > r[i].term -> r[j].term : r[i].term);
		noteMembers(i, j);
		if
		:: SETS_FLOOR(j) && POSITION(j) > POSITION(i) -> copyLog(i, j, r[j].length)
		:: else
		fi;
		learnCommit(i, j) }
	fi
}

active proctype world() {
	/* Replica 0 leads in the first term. */
	d_step { r[0].term = 1; r[0].role = LEADER; r[0].voted = 1; r[1].term = 1; r[1].voted = 1; led = 2 }
#ifdef PROMOTION
	d_step { append(0, CHANGE); append(0, CHANGE); commitUpTo(0, DEMOTED); replicate(0, 1) }
#endif
end:	do
	:: alone(0) :: alone(1) :: alone(2)
	:: calls(0, 1) :: calls(0, 2) :: calls(1, 0) :: calls(1, 2) :: calls(2, 0) :: calls(2, 1)
	od
}
