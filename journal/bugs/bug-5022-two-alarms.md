# 5022: two alarms of the outside check

**Found by.** A developer, which is a model, with seed 9001. Both were the product's doing, and no judge was changed.

## `exec` was told that its job had completed (fixed)

**How it showed.** In `partners`, one of 166 visits failed. The host's leader was killed 23 ms before an `exec` of a job that had 5 s to run. Another led 0.2 s later, but the answer took 6.1 s, and was by then true.

**Cause.** The home passed the word to the node into the dead leader's session, and nothing saves it. The client asked again only after its whole patience of 6 s.

**Fix.** A visit to a partner first has a try of 2 s, and then its two of 6 s as before. A node starts nothing for a try that is given up. On real processes with a slow link, `exec` just after such a kill took 7.0 s and now takes 3.0 s. With no fault it takes 1.0 s.

**Way not taken.** The parent could send the word again in the next session. If the first had arrived, two ends would wait under one token, and a visitor that changes replicas could meet the wrong one.

**Cost.** A meeting that needs over 2 s takes 2 s longer, and so does giving up on a partner's node. A lost word within one site still costs 6 s. The manual promises no time for either.

**Test.** `TestAPartnersNodeThatMissesAVisitIsSoonAskedAgain`.

## A job passed its owner's like and earlier one (open, as 5017)

**How it showed.** In `programs`, one of 296 checks of order failed: `choosy18` started 12 s before `choosy14`. Each asked for one node, and both excluded the same twelve.

**Cause.** `choosy14` was pending throughout, and had no prolog before its own start, so prologs are not to blame. Its cluster had had one leader for 15 s. When `choosy18` took a node, two of the excluded ones were idle, and a workflow took those half a second later. That fits [5017](bug-5017-padded-task-is-passed.md): only a job whose exclusions have cost it a start is padded, so a later one is narrower to backfill. Padding is not recorded, so this is inferred, and the record cannot tell whether it was out of date too.

**Why the judge stands.** The manual lets such a job wait as if it also needed the idle nodes that it excludes. It does not let a like job that came later be spared that wait and go first.

**Test.** `TestKnownALaterJobPassesALikeOneThatIsPaddedForAnIdleNode` is expected to fail. If the first job is never offered the excluded node, it keeps its order. The plans `programs` and `urgent` can raise this alarm while 5017 is open.

## What failed first

We ran four plans at once, on four to six cores each, beside other tests. The machine stalled for 10 s at a time, and `machines`, `both`, `mixed` and `outage` each broke many rules. On ten cores `machines` passed, as did `reserved`, `keep`, `slices` and `lone`. The other three were not run again.
