# Restoring a backup

## The problem

A site is several Raft groups and some agents, and a restore takes them back in time. Copying their folders back is wrong in
three ways: the groups were not copied at one moment, the id counters go back, and a replica that was missed has the better
log. The options below were weighed by reading the code. Only the chosen ones were built.

## Workflows

A cluster's copy may have a hold that the parent's copy never decided. The protocol never expects that, since the parent
saves before it speaks: a later offer at that time or after is refused, because the part already has a hold. One cut across
all the groups would need them to pause together. But the parent already copes with a cluster that has lost a hold or a
piece. So a restore drops the clusters' side of every workflow, and each is agreed afresh. Promises are lost, but the site
has been down, and they would have lapsed in 25 s.

That was not quite enough. The parent read a forgotten piece as one that had not started, and so ran a workflow with
`no_requeue` a second time. The test found it once it had such a workflow. A forgotten piece now counts as maybe having run.

## Job ids

| Option | Against it |
| --- | --- |
| Read the counter from what is left | Nothing may be left |
| Skip a fixed number | Restoring one backup twice gives the same ids twice |
| Ask the operator for the last id | They cannot know, and a guess fails in silence |
| Skip in proportion to the backup's age | Long ids, and a wall clock matters |

We chose the last. Arrays give out ids fastest: 10,101 took 63 ms at best, with the command's start, which is 160,000 a
second. The allowance is 250,000 a second for the whole time, and a million more. That keeps ids below 2^53, where JavaScript
can hold them, until restored backups' ages add up to about 13 months.

Slurm's ids have 32 bits, so we looked again for a shorter jump, and changed nothing. An id is a job's number times 1,000, so
32 bits hold 4.3 million numbers, which the allowance passes when a backup is 14 s old.

| Option | Against it |
| --- | --- |
| Limit how fast ids are given out, and skip only that | Even 10 a second passes 32 bits with a backup of five days, and one array of 20,000 takes half an hour's worth |
| Read the counters when the old disks are still there | A disk cannot tell that it is old, and on separate machines none is in the folder |
| Reserve ids in blocks, and note each in the site's folder or on the agents | Schedulers could give out no id while that place is out of reach, and it may be lost too |

An id that is used twice silently names the wrong job in a cancel or a dependency, which is worse than a long one.

### Ids from the date

That choice failed in two ways that the manual admitted. Skips add up, so one restore of a backup 14 months old passed 2^53. And without
the record of the last restore, a newer backup restored after an older one skipped less, and gave ids out again.

With only a backup and a clock, the next number must be a function of the date alone, and it must rise faster than any scheduler gives
numbers out. There are 9 million million numbers below 2^53, so that slope is 250,000 a second for 14 months, or 5,000 for 57 years.

| Option | Verdict |
| --- | --- |
| A steep slope for a young backup, and a gentle one later | The result depends on the backup again, so the newer one still lands lower |
| A gentle slope, and hope | One array of 20,000 just after a restore, and a second restore within 4 s, reuses ids |
| A random jump | Ids must rise, so each restore halves what is left |
| A gentle slope that the schedulers obey | Chosen. It stores nothing, and a site that was never restored is years behind the line |

The price is 15-digit ids after any restore, and an average of at most 5,000 jobs a second for each scheduler since it. A scheduler that is over
10 s ahead of the line does not wait, or a wrong clock would stop all submissions. A restore sees such numbers, and passes them by a thousand million.

## Replicas that were missed

One replica with its old folder would win its group's election, and undo the restore for that scheduler alone. So a restore
revokes the replicas' credentials. That raised a worse danger: a rehearsal in another folder, with the same authority and
addresses, would dial the live site and revoke it. Hence a backup holds no key, an empty folder gets a new authority, and a
restore in place is refused while any replica answers.

## Figures

On Harrowgate with 40,400 jobs, all tasks of arrays, a backup took 82 to 132 ms and 0.5 MB, and a restore 307 to 373 ms. The
load average was 35 to 45 on 32 cores.
