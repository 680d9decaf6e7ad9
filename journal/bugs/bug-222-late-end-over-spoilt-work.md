# A late completion stood over work that a second attempt had spoilt

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. One piece of the second attempt started alone, emptied the result and was killed. Word of the first attempt then made the workflow `completed`. A fix had caused it.

**Cause.** To pass a script for [another bug](bug-107-false-start-hides-completion.md), I had let only a joint start overrule an earlier attempt.

**Fix.** So does any script that began and did not complete.

That other script then failed again, and this time I looked at why. Its lone piece had been told to stop 8 ms before its script began. The watchdog looked through every process before it signalled the launcher, which by then had turned into the script. It now signals the launcher first, so that try is a true false start.

**Tests.** `TestACompletionThatIsHeardDuringAFalseStartStands`. The launcher's race has no test of its own: the other script went from failing 6 runs of 6 to passing 8 of 8.

**Cost.** A workflow that had completed runs a third time after such an attempt. That wastes time, where the other answer loses results.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
