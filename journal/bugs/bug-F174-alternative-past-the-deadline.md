# F174: a job was reserved as an alternative that was too late

**Found** by a model that tested the order and the appointments, on real processes. A lower job took the other, and it failed.

**Cause.** Combinations were compared by their starts alone.

**Fix.** One that would end after the deadline has no start, wherever they are compared.

**Test:** `TestAJobIsReservedAsTheAlternativeThatMeetsItsDeadline`.
