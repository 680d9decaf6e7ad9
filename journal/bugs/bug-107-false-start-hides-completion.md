# A false start hid a late completion

**Found by** a tester, which is a model. A job was given up, and its next try started nothing. Word that the first had completed then changed nothing.

**Cause.** The child took such word only for the attempt just before the present one, and only while the job was queued. The parent dropped it if it came after the next go.

**Fix.** The word is saved, and is applied whenever the job is next queued, unless it has started again since. For an ordinary job that means its script, and for a workflow a joint start, or a script that was cut short.

**Tests.** `TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStart` and `TestACompletionThatIsHeardDuringAFalseStartStands`.

**Cost.** New fields in rows. A workflow whose second attempt started whole, and was lost too, runs a third time even if the first had completed, since the second may have spoilt its results.

**A wrong turn.** For a while I let a piece that had started alone not count, which [lost results](bug-222-late-end-over-spoilt-work.md).

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
