# F159: one slow prolog took every node

**Found** by a model that tested node programs, on real processes. A job of two nodes took sixteen, passed its cap and failed a booking.

**Cause.** Each overdue node was replaced, and so was each replacement. None counted under a cap.

**Fix.** As many are replaced as the piece would have spares, and one more for each prolog that has passed, since that shows that the job is not the cause. While none has passed, a replacement must be free for the prolog's whole limit.
Every named node counts under `max_nodes`, and extra ones are taken only from what no admitted job needs.

**Cost.** A job that fills its cap has no spares, and waits out a hung prolog's limit.

**Test:** `TestAJobWhosePrologIsSlowEverywhereTakesFewMoreNodes`.
