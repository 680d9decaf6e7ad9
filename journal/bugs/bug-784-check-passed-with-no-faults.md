# The check passed its plans for lost machines without making a fault

**Found by** a developer, which is a model, who read "0 faults" at the top of a report that had passed. Runs of `machines`, `both` and `mixed` at the default length had been taken for evidence before that.

**Cause.** Those plans begin after 30 s and keep their last 150 s calm. The default length was 150 s.

**Fix.** They last 10 minutes by default, and any plan but `none` fails if it made no fault.

**Test.** `TestARunWithNoFaultPassesOnlyThePlanNone`.
