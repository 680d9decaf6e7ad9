/*
 * Cluster 1 as a partner's. Its site is the host, and the parent of start.pml is the home.
 * The host's parent stands between the two, so there are two sessions, which end separately:
 *
 *     home -- down[1] --> host -- down[INNER] --> child 1
 *
 * This file has the host's state, and what start.pml sees of it. host.pml has its steps.
 */

#define INNER      2
#define LINK_LEASE 2  /* how long a hold may outlive its home's last word */

/* The host's leader keeps only a copy of the child's last report. */
#define relayed child[INNER]
bit inner_open;

/* The host's row for the guest, which gives it an id, an owner and its share of the quota. */
#define NO_ROW    0
#define UNSAVED   1
#define SAVED     2
#define FORGOTTEN 3  /* the host has been restored from a backup that lacks it */
byte guest;

/*
 * Skew is the host's clock less the home's. Each session measures it, and follows a drift. Each revision's
 * T goes to the host by the skew of that moment, in a hold or a retime. Echoed is that of the
 * committed one, as the home last heard. Fixed is the error that arming found.
 */
short skew, measured, pinned[3], echoed, fixed;
#define MOST_SKEW 2
#define drifted(revision) (pinned[revision] - skew)

/* Once the home is gone for good: the ticks since then, and those that the child will still wait. */
bit gone, counting;
byte away, patience;

inline begin_count(ticks) {
	if
	:: gone && !counting -> counting = 1; patience = ticks
	:: else
	fi
}

inline count_down() {
	away = (gone && away < LINK_LEASE -> away + 1 : away);
	patience = (patience -> patience - 1 : 0);
	if
	:: counting && !patience && child[1].phase != GOING -> give_up(1)
#ifdef BUG_HOST_COUNTS_THE_SILENCE
	:: away == LINK_LEASE && inner_open && child[1].phase != GOING -> give_up(1)
#endif
	:: else
	fi;
	assert(away < LINK_LEASE || child[1].phase == GOING || is_free(1))
}

/* The child has been told all that the last session ordered, and the host has heard what came of it. */
#ifdef BUG_INVENTORY_FROM_MEMORY
#define caught_up true
#else
#define caught_up (len(down[INNER]) == 0 && !differ(relayed, child[1]))
#endif

#ifdef BUG_RELAY_BEFORE_SAVED
#define may_relay true
#else
#define may_relay (guest != UNSAVED)
#endif

#define orders(i)    down[i * INNER]
#define reported(i)  child[i * INNER]
#define reachable(i) (i == 0 || !gone && (guest == FORGOTTEN || inner_open && caught_up))

#ifdef BUG_RESTORED_HOST_IS_BELIEVED
#define believed(i) true
#else
#define believed(i) (i == 0 || guest != FORGOTTEN)
#endif

#ifdef BUG_GO_BY_AN_OLD_OFFSET
#define in_step(i) true
#else
#define in_step(i) (i == 0 || echoed == measured)
#endif

#ifdef BUG_RETIME_ONCE_ARMED
#define may_retime (child[1].phase == COMMITTED || child[1].phase == READY)
#else
#define may_retime (child[1].phase == COMMITTED)
#endif

#ifdef BUG_DEADLINE_FOLLOWS_THE_CLOCK
#define error(i) (i * drifted(child[1].revision))
#else
#define error(i) (i * (child[1].phase >= READY -> fixed : drifted(child[1].revision)))
#endif

/* A session that lasts has delivered a doubt within a tick. No other message is ever taken to be on time. */
#define may_tick (!gone || len(down[INNER]) == 0)
#define on_tick  count_down()
#define on_offer pinned[round] = measured
#define on_hear(i) echoed = (i -> pinned[relayed.revision] : echoed)
#define on_arm(i) fixed = (i -> drifted(child[1].revision) : fixed)
