# Checking the new features from outside

A model that wrote none of Tutti listed what the manual now promises, and compared that with the rules of `check/`.

## What was not judged

| Promise | Plan | What it meets there |
| --- | --- | --- |
| A tunnel carries only its own workflow's bytes, and loses none in an outage | `partners` | cuts, pauses, lost leaders and restores of whole sites |
| Home and host each charge what was used | `partners` | the same |
| `partner end` stops that partnership's workflows, and no others | `partners` | running, promised and new workflows |
| An interactive job outlives a leader, has its command's exit code, and ends without its user | `slices` | users who are killed or suspended |
| A job starts by its deadline, or fails then and no sooner | `reserved` | a dependency that ends at about that time |
| Only preemptible jobs borrow reserved nodes, and they give them back in their grace | `reserved` | lost leaders |
| An urgent job starts within its victims' grace and 5 s | `urgent`, `survivors` | lost leaders |
| An extension is all or none; one piece can be cancelled; `--exclude` holds | `urgent`, `programs` | preemption, prologs, sick nodes and lost leaders |
| A job that outlives a node counts each round once | `survivors` | `restart-piece`, and a preemption before or after its replacement |

We added users to the plans that there were. A plan for each would have cost five minutes more in every pass, and would have tried no pairs. `single` is unchanged.

A run could pass with a broken rule, if its plan did not list that rule's promise: a job that expired on a site with no `keep`, say. Any failure now fails the run.

## The runs

These are all that were made before [the last pass](#the-last-pass). Each played for 150 s, on eight cores of its own and a disk that other tests shared. *Cores* is the mean use over the whole run.

| Plan and seed | Commit | Seconds | Cores | Result |
| --- | --- | --- | --- | --- |
| `lone` 1 | 35e1c0b5 | 345 | 2.5 | Failed: A |
| `any` 1 | 996a906d | 394 | 2.5 | Failed: B |
| `partners` 2 | 996a906d | 239 | 2.9 | Failed: C, D |
| `partners` 3 | e5c2b540 | 227 | 3.2 | Passed |
| `keep` 1 | e5c2b540 | 345 | 2.7 | Passed |
| `slices` 1 | 5bfd3172 | 325 | 2.7 | Failed: E |
| `urgent` 1 | 9278c56d | 315 | 2.9 | Passed |
| `reserved` 1 | 049b8c7c | 304 | 2.8 | Failed: F |
| `programs` 1 | 049b8c7c | 425 | 2.3 | Passed |
| `survivors` 1 | f97206c3 | 327 | 3.9 | Failed: G |
| `slices` 1, after E's fix | f97206c3 | 289 | 3.1 | Passed |
| `lone` 2, `--alone parent` | 71063191 | 306 | 2.6 | Passed |
| `any` 2 | 194844d0 | 308 | 2.9 | Passed, with no slow flush |
| `partners` 2 | 194844d0 | 228 | 2.8 | Failed: H |

The records of A, C, D, F and G pass by the corrected check. Only `partners` was played again with its seed.

- **A, the rule's.** A script exited with 0, and its machine froze 0.1 s later. The workflow was shown as running, which its other piece was. The rule took each process to live for two beats past its last note, even one that had noted its exit.
- **B, the disk's.** Flushes took up to 0.7 s for 14 s. Every alarm fell in that time: late answers, jobs that were `unknown`, and a start that a cancel overtook 1.1 s after T. No rule was changed.
- **C, the rule's.** A start that is due at once is agreed just after its T. A backup began between the two, 25 ms before the promise was answered, and rightly lacked it.
- **D, a new rule's.** A workflow that is submitted as its partnership ends fails, and is not cancelled.
- **E, [a bug](bugs/bug-4600-nodes-await-a-vanished-user.md).**
- **F, the new user's.** It did not know `sacct`'s `DEADLINE`. We put `failed` for that word in the record to judge it again.
- **G, a new rule's.** A job was preempted before its node could be replaced. Its history also showed a small bug: a signal was listed before the start of the run that got it.
- **H, [a bug](bugs/bug-4100-moves-out-of-order.md).** Two like workflows were promised in order. The later one then moved ahead, and started 0.55 s before the other. The rule stands.

An earlier `mixed` run had a workflow `unknown` while Slurm's controller was down. We first excused that after any end of a piece there. The bridge was then mended for pieces that it stops itself, so the rule excuses only one that failed by itself.

All six workflows that took a lent reservation back were to start 10.0 s after their submission, with a grace of 7 s. `urgent` made only three preemptions, and only one urgent start could be timed, since other jobs had the GPUs.

## A second reading of changes to the judges

| Commit | Finding |
| --- | --- |
| 6f684e9c | It excused `missing` even for a job that was found later. That was narrowed, and 60c250ee then removed it. The rest is as narrow as its cause |
| 746d5d6b | A restore of any of a workflow's clusters counted as reviving it. Now only its own scheduler's does. 700 seeds from 21392098230009856 pass with both changes |
| 266a2a3e | Any fault anywhere excused an uncharged stage-in, and `programs` nearly always has one. Now it must be of that cluster or agent. Its change to the explorer is stricter |
| 1066cbab | It let a replacement pass the whole queue. The promise now excepts a higher admin priority, as the feature's page does |
| 9ff3c4bf | It only adds planted bugs. Its change to ranks was missing from the manual |
| b146bb32, 1db41aaf | Stricter, but for 1e-9 node-seconds |
| eb4eb1dd, 4b94d2ba | Neither changes a rule |

## The last pass

Another model, which had written none of Tutti or the check, then played every plan, with seeds that were fixed beforehand. Five runs went side by side on 32 cores and one disk, with other
tests beside them, mostly at the lowest priority. These are all 22 runs, in the order of their starts. They have 2.3 million calls, 81,681 jobs and 633 faults.

| Plan and seed | Commit | Cores given | Seconds | Jobs | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `outage` 1 | 7194c799 | 5 | 1,121 | 4,116 | 1 | Failed: J, K, L |
| `machines` 7 | 7194c799 | 8 | 753 | 9,954 | 43 | Passed |
| `mixed` 4 | 7194c799 | 9 | 762 | 8,710 | 76 | Passed |
| `programs` 1 | 7194c799 | 5 | 437 | 2,118 | 30 | Passed |
| `reserved` 1 | 7194c799 | 5 | 393 | 2,958 | 26 | Failed: I |
| `urgent` 1 | 759a77ad | 5 | 277 | 2,981 | 28 | Passed |
| `keep` 1 | 759a77ad | 5 | 367 | 3,040 | 28 | Passed |
| `urgent` 2, `--alone parent` | 82c7c659 | 5 | 346 | 2,893 | 30 | Passed |
| `survivors` 1 | 82c7c659 | 8 | 319 | 3,073 | 34 | Passed |
| `both` 3 | 82c7c659 | 9 | 752 | 9,939 | 49 | Passed |
| `slices` 2 | 82c7c659 | 5 | 301 | 3,055 | 29 | Passed |
| `keep` 2, `--alone a` | 82c7c659 | 5 | 313 | 2,830 | 30 | Passed |
| `any` 1 | 82c7c659 | 8 | 366 | 2,726 | 50 | Passed |
| `partners` 3 | 82c7c659 | 5 | 236 | 1,328 | 10 | Passed |
| `lone` 1 | 82c7c659 | 5 | 323 | 2,948 | 37 | Passed |
| `outage` 1, again | cca7bf42 | 10 | 994 | 3,917 | 1 | Passed |
| `partners` 1 | 41b4517a | 8 | 248 | 1,410 | 11 | Passed |
| `single` 1 | 41b4517a | 5 | 316 | 3,180 | 28 | Passed |
| `any` 921 | 41b4517a | 9 | 403 | 2,614 | 52 | Passed |
| `reserved` 1, again | 19db5020 | 8 | 334 | 3,318 | 29 | Passed |
| `partners` 2 | 19db5020 | 5 | 226 | 1,287 | 11 | Passed |
| `none` 1 | e67ceabf | 9 | 309 | 3,286 | 0 | Passed |

Five cores were a wrong guess: the manual asked for eight. Each failed run was played once more, with its seed, on enough cores to take that cause away.

- **I, too few cores.** Four listings took 2.1 to 2.9 s, at two moments. Another test of real processes shared four of the cores, which were 98% busy at the second moment. The first was not measured, but at both the check's own timer of 0.1 s took over 0.25 s.
- **J, too few cores.** Ten calls took 2.0 to 2.4 s, 4 s after the outage, as 1,135 submissions came in at once. The cores were 97% busy. Even ten are 88% busy during the outage, with about 1,200 calls trying again through the check's relays.
- **K, too few cores.** Just then, four jobs with no working folder were `unknown` for a second or more. A failed launch is kept from its run while other machines rehearse it, and a start that stays unconfirmed for 1 s is shown so. That is a refusal, and no wrong answer. The rule stands. `any` 921 had shown the same of such jobs on four crowded cores, and did not on nine.
- **L, the check's.** A fixed start was promised 316 s ahead, behind at least 275 s of that backlog at its limits. The backlog ended early, the start rightly stayed, and the users gave up 51 s before it. That broke three rules.

For L we could have cancelled such a job, but its start would then go unjudged. A longer wait for all would have let any job be late. So since cca7bf42 the users stay on, once and for at most 240 s, if all that is left is promised
so late. A new rule fails the run unless each such start is fixed, and within 1.5 times the backlog at its promise. L's record meets that rule. The second run had no such start, so only unit tests have made the users stay.

Every other rule was checked in some run, but a few seldom: one settlement, two timed urgent starts, six jobs that outlived a node, and the order of like workflows at partners seven times. So three passes of `partners` say little of H's fix, which is in 82c7c659.

The first seven runs lack that fix. No run with replacements has 4066a547, and none with prologs has 4a91758b. `--relays` and a `--for` past the fence were not played.

Reading the manual against the rules found two wide gaps, which [the manual](../docs/checking.md#the-rules) now lists with the narrow ones. Prologs, preemption, replacements, expiry, reservations and slices meet no lost majority before the closing restore.
After that restore, only its own rules apply, so two jobs on one node would not be noticed there.

## After the last fix

Four plans had not met the last fixes near them, so they ran again at ff09a890 with the same seeds: `machines` 7, `mixed` 4, `programs` 1 and `survivors` 1. All passed.
