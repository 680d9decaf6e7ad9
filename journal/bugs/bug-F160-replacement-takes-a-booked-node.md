# F160: a node that failed its prolog was replaced by a booked one

**Found** by a model that tested node programs, on real processes. The booking then failed.

**Cause.** A replacement of the same class had only to be free until the job's start.

**Fix.** An ordinary job's must be free for its whole run. A workflow may already have such a node as a spare, so it is not armed if that would leave a firmer hold short. Holds with no lead had that check already.

**A wrong guess.** Our first tests booked first, and passed without the fix. The booking's own spares kept the job from starting at all.

**Test:** `TestANodeThatFailsItsPrologIsNotReplacedByABookedOne`.
