# T19-16: a short drain costs a capped job its nodes

**Found by.** A model tester, in the third pass. It came with our fixes of F178 and E46.

**How it showed.** While a node was out, a short job of the account was let in. That capped the wide one, whose nodes then went to another user's job for 20 hours.

**Cause.** A capped job reserves nothing.

**Fix.** None yet. Letting nobody in for the first 12 minutes would undo E46's fix for that long. The wide job should instead stay in the plan from the short one's end, but the plan cannot reserve for an ordinary job that it may not start.

**Test.** `TestKnownAShortDrainCostsACappedJobItsNodes` is expected to fail.
