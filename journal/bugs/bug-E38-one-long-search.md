# E38: one search can hold the leader for over a second

**Found** by a model, in the known issues. It takes a plan with 20,000 gaps and 256 kinds of node.

**Cause.** A pass is sliced between entries, and one search has no bound.

**Open.** [A bound that leaps](bug-057-many-pieces-on-many-kinds.md) gave wrong starts. A search that can be resumed has not been tried.

**Test:** `TestKnownOneSearchHasNoBound` is expected to fail.
