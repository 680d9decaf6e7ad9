# Reading the judges again

A change to a rule tends to excuse more than the case that prompted it. So a model that had written none of the latest changes tried to forge, for each, a broken promise that it lets through.
Every forgery below passed before its rule was mended, and is now a test.

| The change excused | It also passed | Now |
| --- | --- | --- |
| A run that a freeze cut short | Any run that was lost in its last 5 s | It must have been frozen |
| A silent run's stand-in, which counts against nobody | Any job, after any fault anywhere | Its own cluster must have a fault then |
| An uncoupled piece with no answer | The loss of the second piece, if the first had none | An acknowledged piece is always missed |
| A start lost to Slurm's completing node | A start that was minutes off | T must fall in that minute |
| A promise that lapses as the last attempt is heard | One whose last attempt still ran | Its scripts there must be over |
| A wait for room after `tutti dead` | Later jobs that took the room | The nodes of its owner's later jobs count as idle. Other users' still count as busy |
| A `no_requeue` job's wait for its fence | A charge for that wait, and partners that outlive a failure that was heard | Both have the node timeout again |
| Nodes that a silent script keeps | A lost start, though the promise no longer has that exception | The excuse is gone |

The check had also come to retry `sbatch` only with `--repeat`. Half of its users now give no option, and a third of first answers are lost on purpose.

## Seeds

| Seed | Cause | Change |
| --- | --- | --- |
| 9851301, 537482694, 1061887 | A drain took a booking's hold before its owner was told. The refusal was right | The rule. The hold must go as the drain comes, and before the refusal |
| 2851133 | A window's booking waited for an armed start. Its repeat was answered after the window's removal, and listed no job | The rule, for an empty answer after a removal |
| 622724980 | An ordinary job with a choice gets its whole lease at once, and one of its agents missed that | The rule, since the job has no partner. The audit still has its other nodes stop once they can be told |
| 664421327 | A job was cancelled on a silent machine. Past its limit it counted until its last word, and in full once the machine returned | The rule, for as long as that machine is silent |
| 647196727, 570585430 and others | A cluster booted with no time server while the parent was away, and kept its holds until the parent returned | None. This is a known bug |
| 118528124 | A new leader began the minute between a sick node's tests afresh. The mended node stayed drained for 86 s, and a booking failed | The scheduler tests it at each new session |

For 622724980, we could have let the lease grow by steps, as a workflow's does. That would make an ordinary job depend on the parent for longer, so we did not try it.

Forged records then passed four of the newest excuses, which are now narrower. A window excuses a booking's refusal only if it lies in the booking's time. A refused cancel shortens no charge.
A booking that takes a promise's nodes must share a cluster with it, and have met a drain or window itself. A killed slurmctld excuses only the drains that its log blames on a duplicate id.

## Eight commits that nobody had read

A model that had not written them read each for a record that failed before it and passes after.

| Commit | Finding |
| --- | --- |
| bcb3703a, 3d771769, d435e318, 666a4afc | Each only adds conditions to an excuse, so each is at least as strict |
| 5c8706e7 | It adds a rule, and loosens none |
| 1aad76ad | Stricter but for one corner. A GPU node that was known at the promise to be kept by a silent script no longer counted against what could be expected, so a promise that could never be kept was excused. That is put back, with no forged record |
| fb40b170 | Wider as text: a booking that a drain has left short may take the holds of a workflow of higher priority. The list of appointments already let a drain cost a start. No judge changed |
| 4f40846f | Other users' later jobs could take the room that a declared death had made, for up to ten minutes. Now anyone's later job or workflow counts as idle nodes, unless it has a higher admin priority or had been promised. A forged record shows it |

The last is still wider than the first rule, which demanded a start in 30 s even on a full cluster. It may now blame a later job that passed by a better fair-share, which cannot be seen from outside. The first rule did too.

## Reservations, deadlines and partners

A model that had not written these read them in the same way.

| Commit | Finding |
| --- | --- |
| 5699f653 | Stricter: delays, idleness and room are now judged beside reservations and caps. Its excuse for a requeue was as wide as the next one |
| 191b148d | Any deadline within the record excused a failure for good, even one that clients had seen long before. That is blamed again. A record has no time for a final state, so a failure that nobody asked about is still excused |
| 8f610564 | A drain gave a reservation an extra node for ever. It now does so until the node is resumed |
| 7649772b, 0373ad11, c37fd8a1 | Each is as narrow as its cause |
| 90651498 | Its comment spoke of any replica, but the plan notes only a parent's leader |
| 295d5953 | A machine that was lost for good excused guests' rows at every site. It now does so only at its own |
| 61831730, fe3874e5 | Each only adds conditions to an excuse |

Seeds 15393162789030 and 15393162789093 passed a charge's bound by 2e-16 node-seconds, so the bound now allows 1e-9.

## A restore beside urgent jobs and reservations

Six of the first 78 seeds from 21392098230009856 failed, and mending those showed four more among 700. Each time the system did what the manual says of a restore.
The plain seeds of a restore ask for no status, and have no preemption or reservation, so the audit had never met these.

| Seeds' last digits | What happened | What the judge now allows |
| --- | --- | --- |
| 868, 885, 914, 918, 929 | A promised workflow that the backup lacked was shown as failed | That, from the loss on |
| 925 | Such a workflow had been preempted, and had no scripts to run again | That, from its preemption on |
| 973 | Such a workflow had been cancelled, and was then missing | That answer, after the restore |
| 10064 | One that had completed since the backup was shown as held | That answer, after the restore |
| 10274 | One that had missed its last slot since the backup came back held | Its failure before the loss |
| 10115 | A reservation that the backup lacked was gone | Others may have its nodes, from the loss on |

Seed 7890095440920939 failed too. An urgent job's only node dies, and its cluster's scheduler is then down for 105 s. The node's fence, which a replacement must await, falls at 601 s, past the job's limit at 538 s.
The job is requeued and completes. `endsAttempt` reckoned the fence with no regard to an outage. But all three replicas had been killed, so no monotonic clock spanned it,
and the fence's 205 s rightly count from their return at 396 s. The audit now does the same, for a kill of a whole scheduler alone.
