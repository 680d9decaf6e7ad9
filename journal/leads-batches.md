# Leads on batches, slow disks and keys

Model testers and readers left these. Each was only read against the code, unless it says that it was run.

| Lead | What became of it |
| --- | --- |
| A repeated relative change of a limit adds its minutes twice | Real, and [fixed](bugs/bug-5500-minutes-added-twice.md) |
| No election in 80 s, with the leader killed and one follower's syncs at 4 s | Gone. Run once for each follower: one election, and a job was taken after 32 s |
| Each signal to an array is slower than the last | A job keeps a bounded list of streaks |
| Expiry visits every dependency at once | That runs off the loop |
| A search visits every watch | It goes in slices, though it still sorts their ids at once |
| A singleton unpacks arrays' scripts | It asks a register of names |
| One user's arrays delay another's cancel | A sweep's chores go first. A bare `Cancel` of a large array still takes its turn, which costs only time |
| A key ignores `elsewhere` | A try leaves notes on the other schedulers, and a later one must ask those that they name. A drawn key that was answered leaves none. Not run |
| The simulator lacks `Followed` | It has it |
| Nothing recovers from a panic | Still so. No way to cause one is known |
| The test that bug 098 names does not exist | Still so, and no other was identified |

These were not checked: the first tasks of an array at a partner, the memory of jobs with 1,000 dependencies, `sbatch --repeat` with no cache, `for_parent`, a fence after a long outage, and a missing script row.
