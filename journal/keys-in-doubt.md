# A key that is in doubt gets no success

**The problem.** Five known issues were one kind: Tutti could not tell what a key had done, and guessed, so as to stay available or to suit an old client.
Each had an expected failure. The guesses made a second job, ran a job after its refusal, or let a command succeed that had made none.

| Doubt | Options | Chosen, and what it gains by itself |
| --- | --- | --- |
| A listed cluster is silent | Signposts on the other schedulers, which were built, and missed any try that had left none. Or need every cluster | Need them all. It closes [75](bugs/bug-075-key-makes-second-job.md), and the signposts go. A key that the command has just drawn needs none, so a plain `sbatch -M a,b` still works in an outage |
| A delayed try meets room that its repeat did not | Tell the caller to keep the key. Refuse the key for good. Order tries by a clock. Order them by their TLS handshakes. Count refusals | Count. A try must state the count, and only a sender that is still listening can learn it. It closes [6](bugs/bug-006-refused-submission-lands-later.md) |
| An equal `sbatch` finds a job | Take it with a warning, as before. Make another. Fail once. Fail until told | Fail, and offer `--repeat` or `--new`. What the next try does is [below](#what-a-second-reading-changed) |
| A stuck `sbatch` wakes | | It fails if another host has taken its note, so two commands never print one id |
| A key of formats 1 to 4 | Compare with the stored job, which was built, and missed the begin time, priority, hold and choices. Or refuse | Refuse, and name the job. No scheduler now reads a job back for a key |
| A period of the history that goes by ends | Change the default, which makes old clients bill twice. Or refuse | Refuse |

Refusing a key for good would defeat a script that chooses its keys. Handshakes say nothing across a forwarding follower or a kept connection. Neither was built.

**A wrong guess.** Bug 6 "proved" that no fix exists. It assumed that the same bytes must succeed later.

**Found on the way.** A try could be delayed on its way to one scheduler while its repeat went to another. So a look-up that is bound elsewhere counts as a refusal too.
It also names every other scheduler, which makes the last release's client ask its silent clusters. That release's `submit`, `sbatch`, `sacct`, `history` and `usage` were run against a new site.
All worked but the repeat of a refused key, which says to upgrade.

**Cost.** A keyed list fails while one of its clusters is silent. After a refusal, the key's next try takes one more round trip.

## What a second reading changed

**Failing until told trapped unchanged tools.** `until sbatch job.sh` failed for an hour, and then, by the rule for old notes, made a second job. A loop of equal jobs lost all
that followed. A retry and a new job are the same bytes, so no rule can always get on, never double, and never claim.

| After one failure that names the job, the next equal command | A loop of retries | A loop of equal jobs |
| --- | --- | --- |
| fails again | is stuck, and later doubles | is stuck |
| makes a job | doubles | goes on |
| takes the job, with a warning. This was chosen | gets its one job | goes on, and each success has a job of its own |

It never takes a job whose id some command may have printed: the note's length says so, and such a note still needs `--repeat` or `--new`. A script that ignores two failures,
changes its input and sends the same command gets the earlier job, with the warning. A note over an hour old, whose job has ended, fails only once, or a nightly command would fail for ever.

**Refusals grew without bound, and a full disk saved none.** Every refused `sbatch` left a row for good.

| Option | Verdict |
| --- | --- |
| Let rows expire | A try can be delayed for any time |
| One count for each owner, or for a bucket of keys | Callers of the bare API who were never refused would have to state it |
| Save none for a key that its sender has just drawn | Taken. That sender knows of every try, and already calls a refusal unknown after a lost answer. Plain commands now write nothing |
| Let an owner's refused keys outrun their jobs by 20,000, and then answer `unavailable` | Taken. That is a few megabytes of a 256 MiB reserve, so a full disk can save its refusals too |

The allowance is kept in memory, so each new leader grants it again. Refusals for the site file or a missing dependency are not saved, or a caller who corrects a spec would have to state a count.
