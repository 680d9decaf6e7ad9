# E44: a very large change delays all starts

**Found** by a model, in the known issues. A cancel of 600,000 tasks took 12.6 s.

**Cause.** [No pass runs while a change is midway](../whole-changes.md).

**Open.** A pass that sees half a release starts a lower job ahead of one in the other half. Staging a change unseen has not been tried.

**Test:** `TestKnownALargeChangeOfLimitsDelaysOtherStarts` is expected to fail.
