# A job's two ends

A staged job has a home, where its inputs are read and its results written, and a far end for each piece. Model testers lost results, or leaked variables, in nine ways that had one cause.
Each end was worked out afresh whenever it was needed, by whichever program needed it, from data that had changed meanwhile.

## Who places a script

A near script takes its submitter's folder, umask, group and variables. A far one must take none. Three clients each decided which was which, and two decided wrongly.

| Option | Outcome |
| --- | --- |
| Mend the test in each client | Rejected. An old client goes on leaking, and a cluster's name does not say whether it is behind ssh. |
| Send inherited variables apart from named ones in `Submit`, and let the scheduler drop them | Rejected. It changes every saved job and every key's digest, and does nothing about old clients. |
| `Route` returns a flag for each option | Rejected. Python would still need its own copy of the rule that splits a shared script. |
| `Route` returns the placed job | Chosen. Python already called it, and now has no rule of its own. |

The commands still place scripts themselves, since `#SBATCH` lines and `--export` bear on it, and a call of `Route` would add a round trip to every submission.
So the site also refuses what a mistaken client sends. It cannot tell inherited variables from named ones, but every released client sends its group along with them, and never to a script that it knows is far.
Dropping the variables in silence would have dropped the named ones too.

## The home

`stage_home` has the cluster, the umask and the group, and is set when the job is accepted. The client resolves the folder's links, since only it sees them.
It is left out of a key's digest, so that a keyed job from before the upgrade is still the same job.

There is one exception. If the saved cluster has been retired, and was only the site's usual home, the next usual one takes its place. Failing would leave such a job's results with no way home.

## Where a piece ran

Each requeue and each end saves, for every piece that may have run, the alternatives that all pieces had. One piece's choice can change another's variables, and so its folder.

The first thought was to count any attempt that had had go. But a cancel comes before word of the start, so an attempt that never began would hide the one that ran.
An attempt that is not over therefore counts only once its script is known to have begun, or if there is no earlier one. Late word corrects the saved job.

## Reasons

A saved job keeps three things apart: the reason of its run, which copy failed, and the copy's own words. The first two make the public reason when it is read. The third may name files, and is for the owner.
Before, a second `fetch` found the run's reason by searching the sentence. That search is left only for rows of formats 7 and 8.
