# A second reading of changed judges, and of rows proposed for closing

The reader is a model, and wrote none of the code. It read the changes from 74b9c3bb to 7842adc8, and ran nothing, so each "would pass" comes from reading.
It read every change to an existing judge, and the changes to existing fault tests. Of the new judges of scripts it read the rules on verdicts and reruns, and of the others only the changes.
Most deleted tests of adoption were judged by their names, against their successors. Commits that only add tests, or only reword one, are left out.

## Are the judges and fault tests as strict as before?

"Looser" means looser than the product's new rule needs.

| Commit | Verdict | Reason |
| --- | --- | --- |
| Test a restore by its rule, in place of the tests of adoption | Looser, since mended | The deletions are fair: the new tests want each kind of job stopped with its grace, held, charged and never beside itself. But a booking's case was skipped, and a workflow with epilogs on one cluster only was dropped, so a second stage-in beside the old one, or a dependent during an epilog, would have passed. The test of 4,000 jobs has lost its bound on time, which is no promise. |
| Judge a restore's seeds by the rule of epochs | Looser, since mended | It adds two rules, but let any workflow that the backup lacks be called failed though all its pieces had completed. |
| Judge a restore's stage-ins, epilogs and lost workflows more strictly | Stricter | It closes those three gaps. |
| Submit only once the old run is in its grace, and pass over an excerpt of the manual | **Looser** | It moves the submission until after the old run has been found. A job that comes as the replicas return, and starts on the lost job's node, would pass this test of promise 2. The early submission could have been made in the background. |
| Want a job that only lost disks knew of stopped with its grace | As strict | It follows the new rule, and adds that nothing starts beside the script. |
| Allow for a cancel that waits until an old job is known | As strict | A timeout now counts as a refusal, but the final state shows that no cancel took effect. |
| Want a Slurm workflow stopped and charged by its parent's restore | As strict | It wants exactly one SIGTERM, a charge, and nothing left on Slurm. |
| Hold a job that exits with 0 in a restore's grace, and mend three more gaps | As strict | The changed expectations are that a stopped task waits for its dependency again. |
| Let the explorer's judge know a task that waits for a lost array; Let the explorer know the new words for a lost dependency | As strict | The first excuse needs a named dependency that is lost, and a hold's date moves only for a start within the window. The second follows a change of words. |
| Let the audit rank a workflow in a restore's grace as one that is requeued | As strict | It applies only once a restore has told that attempt to stop. |
| Let the audit know that a restored cluster also rebuilds a task without its array | As the new rule needs | It applies only to a task that the backup lacks, and concerns expiry. |
| Say that a dependency is lost, and not that it can never be met | As strict | Its workload changed as two expected failures became tests, and a later commit plays a job that is found unfinished again. |
| Let the judges allow a node to rejoin its job with no epilog between | Looser, since mended | Any drain or window, anywhere and at any time, excused a second prolog on any node. |
| Let the audit allow a run to take back its own node with no new prolog | Looser, since mended | A node that had died could come back as a replacement with no prolog. |
| Tie the audit's two allowances for rejoining nodes to their causes | Stricter | It closes both gaps. |
| Test that epilogs wait for their job's end; Expect no epilog between the two prologs of a node whose agent restarts | As strict | The tests that went were of the old rule, and their successors want exact logs. |
| Demand an epilog of a machine with scripts unless it has lost its disk; Let a simulated node with scripts forget its epilog when it fails | As strict | Together they excuse a failed node, as before, and no longer a restart of its agent. |
| Audit a record in which a cluster keeps its own Slurm | **Looser,** for such records only | It drops the holds on Slurm, though the record has them, and still counts them as checked. A reservation that outlived an abort by more than 30 s would pass promise 1. One Slurm cluster also turns off the checks of backfill and idleness on the site's own clusters, which the report does say. |
| Count no appointment that a bridge gave up before it was shown | **Looser,** for such records only | It takes "never shown" from the bridge's commit, and not from what clients were told. A start that the parent shows too soon and then takes back, as in G17, would not count as broken. |
| Fail an explorer's seed whose promise is taken back for a higher Slurm job; Demand that a hold which delays a higher job was never promised | Stricter | Each adds a demand, and the test keeps its bounds. |
| Explore and audit what scripts do; Explore hetjobs, and scripts that requeue themselves | Looser, partly mended | With scripts, nearly every complaint about a job was dropped once it had been restarted or had exited at its limit. It could start apart, keep its holds, go missing or be answered for wrongly. A sick node could also fail any number of launches. |
| Mend two false alarms of runs that have scripts | Looser, partly mended | It spared more jobs in that way, and took scripts of under 0.1 s out of the workload to suit the audit. |
| Give a third of the explorer's mixed seeds scripts | Looser by inheritance | Those seeds had the full audit before, and now have the excuses of the next row. |
| Spare only the ends of a job whose runs cannot tell them | Stricter, but **still looser** | Starts, holds, losses and quick scripts are judged again. Such a job may still be shown as ended while its script runs, or as running long after, and its partners may outlive a failed piece by more than 30 s. The report no longer says that this is unchecked. |
| Mend three false alarms of the rules for scripts | As strict | A guest has an id on each cluster, a stage-in serves its own piece, and a piece whose cancel took effect was already excused. |
| Explore and audit retry_on and service_exit | As strict | A rerun is allowed only with `retry_on`, and a service's early end only if its script exited by itself. |
| Record the cancel of a hetjob's first piece as that of the job | As strict | The whole job is then held to the rules for a cancel. |
| Do not take an ordered stop for the end of a lease | As strict | It needs the machine's own word of an order. |
| Let the audit know that a cancelled piece's silence stops no partner | As strict | The cancel must name that piece, between its start and the node timeout, and four cases that must still fail are tested. |
| Excuse a booking whose nodes came back too late to be prepared | As strict as can be asked | Preparing must begin within 0.1 s of the return, and go on unbroken past the start. |
| Let visitors submit to the demo's site without breaking its audit | As strict | Only the open demo sets it. It says what is unchecked, and promise 2 still covers visitors. |
| Judge a thawed job's charge by the ticks that it really made | As strict | The bounds are 8 s apart where they were 10, and follow measured time. The outage and the bounds on the freeze are unchanged. |
| Take a job's freeze from the longest gap in its ticks | As strict | The freeze is about 90 s or more, so it is the longest gap, and a charge for it still fails. |
| Record the one fence on Slurm, and the rows that it closes | As strict | The test that it removes was new, and passed without the fix. That overlap now has tests only against a mock of Slurm. |
| Look for a Slurm script's receipt before it runs again | As strict | A sleep of 5 s became a wait for the receipt, and an expected failure became a demand. |
| Need a quorum for a chosen key, and look for a bare call's too | As strict | F97's expected failure has successors. E34's became a test of its warning, though that row is still open. |
| Turn four expected failures of the bridge into tests; Fence every end on Slurm until each node is known to be empty; Let a script's own exit decide, though a restart was asked for; Look for a receipt before any lost script runs again; Date each quiet agent's last word by itself; Say that a job waits for a half-made cancel, or for a cluster's memory | As strict, or stricter | Expected failures became demands. Where a mock's input changed, the commit says why. |
| The commits that plant bugs afresh; Look for the planted bugs of scripts in quicker seeds; Run the explorer's tests side by side; Play a seed's 150 timings side by side | As strict | Each planted bug must still be caught, and the same timings are played. |
| Say that a rerun waits for a look for its receipt | The five promises stand, but **another is narrowed** | The rerun within 15 minutes now needs a machine of that cluster in touch. A job that could run elsewhere waits without a bound while its whole cluster is silent, where the design has it run again. |

## May these rows be closed?

A row that is agreed only in part stays open.

| Row | Verdict | Reason |
| --- | --- | --- |
| E43 | Agreed: no bug | The command refuses, changes nothing and says what to do, which promise 5 allows; this does not cover a scheduler that falls silent between the two rounds. |
| T44-1 | Not agreed | The user's identical command is told that it is "a different job", which is a wrong answer, and the old digest or the existing words for an older version's key would mend it. |
| E33 | Agreed: no bug | The command warns of the runs that it lacks, invents no end, and the bill is whole; the bound of 16 is a choice, so "no fix" is not agreed. |
| F129 | Agreed as no bug, and not as beyond fixing | There are no two cases that look the same, but the manual's way back now has the step, which drops only records that the old version cannot read. |
| E56, for `curl` and a group of one | Not agreed | The bytes are the same, but the argument itself says that certificates which expire would shorten the window, and their need of a running authority is a cost. |
| E1 | Agreed in part | A machine that takes the only word with it looks like one that died sooner, and `no_requeue` is the other act, but giving a slow look only 3 s is a choice of speed. |
| E11 | Agreed in part | A loss that no probe can see looks like the script's own failure, and `retry_on` is the other act, but the routes among a Slurm piece's later nodes could be watched. |
| E18 | Not agreed | The first failures look the same, but avoiding the node after a run of them is safe in both cases and costs only idle nodes, so failing all of a user's jobs is not the shortest window. |
| F25 | Agreed: no system could fix it | Both orders of events give the same reports, the hold loses nothing, `service_exit` gives either act, and it is in the manual's limits. |
| E3 | Agreed in part | The second after waking cannot be closed and `no_requeue` is the other act, but for a clock that stood still, a check against the wall clock is untried. |
| E24 | Agreed as no bug, and not as beyond fixing | The owner has no other act, but the script did exit with 0, so `completed` is true, loses nothing, and is what the design's first contract allows. |
| E14 | Agreed: no system could fix it | A retry and a new job send the same commands, the answer warns, `--new` is the other act, and it is in the manual's limits. |
| E7 | Not agreed | A copy of the log is designed and would keep these jobs, and the journal's newest entry itself leaves the row open. |
| E9 | Agreed in part | A site that has gone back whole looks like one that was switched off, but the last 2 s of ends stay open only to save messages, which is a cost. |

## What followed

- E43, E33, F129, E24, F25 and E14 left the README's known issues. The manual's limits have them, and its page on upgrading has F129's step.
- The test of a job that only lost disks knew of submits early again, in the background.
- The explorer's default seeds have no scripts, so they have the whole audit again. With `--scripts` the gap above remains.
- The audit says that it does not judge holds on Slurm. It still does not judge them, and still takes "never shown" from the bridge.
- The narrowed promise of a rerun stands, and is a row in the README. It was the price of T28-7: a job that ran again without a look for its receipt could repeat completed work.

The reader has not read these changes.
