# A reservation's jobs had more nodes than it has

**Found by** a second reader, a model, in explorer seed 201549277464597819.

**How it showed.** A job waited for another in its reservation, and yet started at once on nodes outside it, for which it had no rank.

**Cause.** A hold's nodes may be named before its span if they are idle: for a large script, or for a prolog beside an eviction. It then counts as prepared, and moves up. For a reservation's job that looked at all idle nodes.

| Option | Verdict |
| --- | --- |
| Never name such a job's nodes early | Its prologs would no longer begin as soon as its victims have gone |
| **Do so only if its reservation has the room until then** | Chosen |

**Test.** `TestATenantIsNotGivenNodesEarlyBeyondItsReservation`.
