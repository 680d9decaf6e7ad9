/*
 * With URGENT, each cluster's nodes are running a preemptible job. It may end by itself at any moment, and takes
 * any time to go once it is told. Only a child saves an order to evict.
 */

#define RUNS    0
#define TOLD    1
#define VACATED 2
byte victim[2];

/* The revision for which the parent has sent the order, and for which the child has it. */
byte sent_evict[2], evicts_for[2];

/* The last revision that each child has committed, whatever became of it. Only the assertion reads it. */
byte has_committed[2];

#ifdef BUG_EVICT_ON_PROMISE
#define all_committed (shown == decided)
#elif defined(BUG_EVICT_AT_ANY_REVISION)
#define all_committed (heard[0].revision && heard[1].revision)
#else
#define all_committed (BOTH(committed) && BOTH(is_open))
#endif

#ifdef BUG_EVICT_ON_OWN_COMMIT
#define may_evict(i) true
#else
#define may_evict(i) (evicts_for[i] == child[i].revision)
#endif

#ifdef BUG_READY_BEFORE_VICTIMS_GO
#define cleared(i) (victim[i] != RUNS)
#else
#define cleared(i) (victim[i] == VACATED)
#endif

#ifdef BUG_EVICT_SENT_ONCE
#define forget_evict(i) skip
#else
#define forget_evict(i) sent_evict[i] = 0
#endif

#define on_commit(i) has_committed[i] = child[i].revision
#define on_start(i)  assert(victim[i] == VACATED)

/* The parent thinks that a child has the order, and the child will never get it. */
#define stranded(i) (sent_evict[i] && empty(down[i]) && child[i].phase == COMMITTED && \
	child[i].revision == sent_evict[i] && !may_evict(i))

#define order_eviction(i) \
	:: d_step { stage == DECIDED && !unsaved && all_committed && open[i] && sent_evict[i] != decided -> \
		sent_evict[i] = decided; send(i, evict, decided) } \
	:: d_step { stranded(i) -> assert(false) }

/* A child's change of leader cuts its link, and may come before it has saved the order. */
#define clear_hold(i) \
	:: d_step { me.phase == COMMITTED && !me.tentative && may_evict(i) && victim[i] == RUNS -> \
		victim[i] = TOLD; assert(has_committed[1 - i] >= me.revision) } \
	:: d_step { victim[i] != VACATED -> victim[i] = VACATED } \
	:: d_step { stormy && !open[i] && evicts_for[i] -> evicts_for[i] = 0 }
