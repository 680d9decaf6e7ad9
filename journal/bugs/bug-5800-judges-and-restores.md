# 5800: judges that excused too much, or knew too little

**Found by** the explorer's fresh seeds, and by a model that read the changes to the judges. None showed a bug of the product.

## Excuses that were too wide

| Judge | It excused | It now excuses |
| --- | --- | --- |
| Turns under a cap | every start after any fault | only a higher job whose own start may just have been lost. Fair-share between two users is still compared only before the first fault |
| A dependent that starts before a rerun | any rerun after a restore | only one that a person released |
| A named job's expiry | any that a job named which the backup lacks | none of those |
| Nodes that stand by | as many as all kinds could keep | those of the kinds that the pieces use. The number, up to four, is the manual's |
| A start that a limit of Slurm's costs (E74) | any with a later job of its owner's running | only if the limit really kept that pilot out meanwhile |

## Rules that were wrong

| Seed | What happened | The true rule |
| --- | --- | --- |
| 4775297815944365660 | A task's dependencies were changed after the backup | A restore brings back the backup's list |
| 4780571004454291794 | A job was cancelled after the backup, held by the restore, and released | It has two lives, and each is checked |
| 4666015086980634313 | A task ran wholly between the backup and the loss, and was released | It may wait again |
| 4788817341729211160, 4643492690795701154 | A task had its go, or its sibling had begun, just before the loss | That shows that their predecessor had ended, as it truly had |
| 4643492690795701225 | A rebuilt task expired while a job named its lost array | It is no longer of that array |
| 5633897581786024 | A window took a booking's lead before its answer, so it was refused | The lead needs the nodes too |
| 145315923493378172 | An urgent job was refused | A stage-in counts against the right |

4629981961237547211 passed as it was. 10146293368755921 does end, and passes, after 83 s: it plays 26 days, mostly idle, with a `keep` of seconds.

**A wrong guess.** Thirteen more seeds failed just after the first tightening, and we blamed that. The cause was bug 5019's fix, by which a task's own dependencies replace its array's. The audit now has one list for a task.

The outside check counted a running workflow against its host's quota after its scripts there had ended. The host rightly does not.

**Tests.** `TestSoundRunsRaiseNoAlarm` plays the eight seeds. `TestUsersTakeTurnsUnderACapByFairShare` has a start long after an outage.
