# F148: a refill over a slow link never ended

**Found** by a model that tested under stress, at 4 Mbit/s.

**Cause.** The follower asked again for any chunk that took half a second, and the leader answered each time with four more. The follower then gave up, and dropped what it had.

**Fix.** The leader answers a repeat with an empty chunk, behind the real ones. Only if that arrives first are the rows sent again. The follower keeps its rows for as long as the offer is current.

That made each chunk that came out of turn cost another round trip, and a fault test ran out of time. The follower now keeps those.

**Not chosen.** Smaller chunks would not have helped, since one row may have a megabyte.

**Test:** `TestARefillTakesLittleLongerThanItsLinkNeeds`.
