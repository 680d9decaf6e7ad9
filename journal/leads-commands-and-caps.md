# Leads on commands, urgent jobs and caps

Model testers left these at 1eb30806, with no script.

| Lead | What became of it |
| --- | --- |
| A limit past a deadline or a slot fails the job | Bug 5010 |
| A deadline that is exactly the begin time plus the limit | Bug 5011 |
| Tasks show no dependency, or wait in vain without saying so | Bug T20-5 |
| `%E` shows `singleton,singleton:ID` | Mended with F137 |
| `tutti after` exits with 2 for a silent scheduler | Mended, by reading: that is never bad input. It has no test |
| `usage -M parent` is empty | It is refused. It has no test |
| A range under a cap | Bug 5014 |
| A lowered `max_grace` | Bug 5015 |
| `plan` gives hours for a preemptible job | Bug T19-8 |
| An admin's `submit --hold --user U` can be released by U | Left. The admin acts as U, as with any other option |
| `signal ARRAY ARRAY_3` signals that task twice | Left. It is named twice |
| A running preemptible job counts at the full rate | Left. A running job counts for the most that it can cost, and is charged when it ends |
| Workflows of priority -1 are displaced in a loop | Not tried again since F170 |
| A waiting booking puts back an urgent job that has stopped a victim; a victim that leaves early gains it nothing | Not tried |

## Seeds that failed

The first two below pass since [bug 5800](bugs/bug-5800-judges-and-restores.md).
Of 198 seeds with a restore, its release, chains, caps and `keep`, ten failed. In seven the judge took a job that an admin had run again for one that had not ended, and it now goes by the first end.

| Seed | What we read in it |
| --- | --- |
| 4643492690795701154 | The judge. A task's sibling had begun before the restore, which shows that their dependency was met |
| 4643492690795701225 | A task whose array a restore had lost expired, while a job named that array. Nothing came of it |
| 4643492690795701215 | Bug 5016: runs that a restored cluster has lost count against no cap |
| 180429858118048780 | Bug 5017: of two tasks that exclude nodes, the later passed the one that had been padded |
