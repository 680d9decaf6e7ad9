# Keys ignored things that make a job different

**Found by** reading `jobspec/digest.go`, by a model.

**How it showed.** `TUTTI_CASE=2 tutti submit --key run` returned the job of case 1. With a key of formats 1 to 3, so did a job with another folder,
output file or environment.

**Cause.** The list of variables that do not count had the whole prefix `TUTTI_`. The oldest digest never covered the rest, and a digest cannot be widened afterwards.

**Fix.** New keys have a digest of their own that leaves out only the names that Tutti sets. For an older key, the scheduler reads the job itself, which it
still has, and compares folder, files, account and environment. Those of Slurm's variables that only one side has do not count there, because releases differ in which they send.

**Test.** `TestAKeyOfAnyFormatCountsTheSameThings`.

**Cost.** A repeat with an old key reads its job. Keys have three more fields.

**What is left.** A job with a choice keeps only the scripts that were chosen, so its key of format 4 is judged by its digests alone. A key of formats 1 to 3 ignores the
begin time, and the priority and hold, which may have been changed since. `TestKnownAKeyOfFormat3IgnoresTheBeginTime` is expected to fail. The case of a choice has no such test.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
