# A key that is in doubt gets no success

**The problem.** Five known issues were one kind: Tutti could not tell what a key had done, and guessed, so as to stay available or to suit an old client.
Each had an expected failure. The guesses made a second job, ran a job after its refusal, or let a command succeed that had made none.

| Doubt | Options | Chosen, and what it gains by itself |
| --- | --- | --- |
| A listed cluster is silent | Signposts on the other schedulers, which were built, and missed any try that had left none. Or need every cluster | Need them all. It closes [75](bugs/bug-075-key-makes-second-job.md), and the signposts go. A key that the command has just drawn needs none, so a plain `sbatch -M a,b` still works in an outage |
| A delayed try meets room that its repeat did not | Tell the caller to keep the key. Refuse the key for good. Order tries by a clock. Order them by their TLS handshakes. Count refusals | Count. A try must state the count, and only a sender that is still listening can learn it. It closes [6](bugs/bug-006-refused-submission-lands-later.md) |
| An equal `sbatch` finds a job | Take it with a warning, as before. Make another. Fail once. Fail until told | Fail until `--repeat` or `--new`. Failing once would have a loop of retries make a second job on its third try |
| A stuck `sbatch` wakes | | It fails if another host has taken its note, so two commands never print one id |
| A key of formats 1 to 4 | Compare with the stored job, which was built, and missed the begin time, priority, hold and choices. Or refuse | Refuse, and name the job. No scheduler now reads a job back for a key |
| A period of the history that goes by ends | Change the default, which makes old clients bill twice. Or refuse | Refuse |

Refusing a key for good would defeat a script that chooses its keys. Handshakes say nothing across a forwarding follower or a kept connection. Neither was built.

**A wrong guess.** Bug 6 "proved" that no fix exists. It assumed that the same bytes must succeed later.

**Found on the way.** A try could be delayed on its way to one scheduler while its repeat went to another. So a look-up that is bound elsewhere counts as a refusal too.
It also names every other scheduler, which makes the last release's client ask its silent clusters. That release's `submit`, `sbatch`, `sacct`, `history` and `usage` were run against a new site.
All worked but the repeat of a refused key, which says to upgrade.

**Cost.** A keyed list fails while one of its clusters is silent. Each refusal for a limit writes a row of a few bytes, and the next try takes one more round trip.
A script that retries `sbatch` must add `--repeat`.

**What stays.** A full disk saves no refusal, since that would eat the reserve which lets jobs end. Answering `unavailable` instead would have every
submission wait out its timeout. So the manual says that this refusal is not final, and the commands call it unknown after a lost answer.
An `sbatch` whose note is over an hour old, and whose job has ended, fails only once, or a nightly one would fail for ever.
