# Rows that were closed without a fix

A row is closed as no bug, or as beyond fixing, only if a reader who did not argue that agrees. Both such readers were models, and judged by reading the arguments and the attempts.

Most of our arguments failed for one reason: what we called impossible was a cost. Three questions found that.

- Two cases look the same, but would a third act be safe in both, such as to hold, refuse or wait?
- Does the admin who would be asked know more than the program? If so, waiting for them is a fix.
- Did the attempt fail, or did it work and only break a test of availability?

## Agreed: no bug

| Row | Why |
| --- | --- |
| E4 | A node is free once its own agent has emptied it. What is left is E5. |
| E30 | A slice is a node, by the design and the manual. |
| E40, E41, and E49's full disks | Each is an honest refusal, and loses nothing. |
| E47's records of keys | Nothing is lost, or answered wrongly. |
| E110 | The manual has long stated that outcome, and no step can have reached the node. |
| E15 with the old site still running | The manual says to stop it. |
| E33 | The bound came with `sacct -D`. The command warns, and the bill is whole. |
| E71 | Promise 4 is about the plan, and the later job delays nobody. |
| F25 as a hold, and not a completion | Both orders of events give the same reports. |
| T13-6 | To pass could cost the older job its deadline. |

## Agreed: cannot be fixed

These keep their expected failures, and stay in the README.

| Row | Why |
| --- | --- |
| E14 | A retry and a new job send the same commands. The released manual promises the retry its id, so a refusal is no way out. |
| E16 | The folder equals a sound one, which must open. The admin whom 2ab054a1 asked knows no more. |
| E28 | Promise 4 idles the nodes until the cancel, and the charge in 2a2a571e did not stop the decoy. |
| E51 | Four kinds of socket failed. A hook in the control group could narrow it, but only for agents that are root. |
| E52 | One attempt failed, and the other breaks other libraries. |
| E70, with T19-14 | The order or an appointment must give, and c765f96c only chose the other. |
| E72 | A scheduler with no processor looks like a dead one. |
| E78 | The two orders make a circle, so any schedule breaks one. |
| F129 | The program that fails is an old release. |
| 5008 behind a running job | That job's limit, the prolog or the start must give. |

E16 and E28 have since moved to [the manual's limits](../docs/known-issues.md), with E27 and E32 below. Each says there what an admin can do.

## Agreed in part, so still open

| Row | Cannot be fixed | Left to try |
| --- | --- | --- |
| E9 | The later jobs, and a loss that every witness shares | Waiting for agents that are away. Telling a witness before answering |
| E75 | A node that stays completing, with no other free | The race with an admin's reservation, which nobody argued |
| E115 | A reaper that is lost after the promise | Seeing a reaper run before any promise. Stopping a prolog that nobody needs |

## Not agreed

| Row | Why, or what is left to try |
| --- | --- |
| E27 | 1216d08b stopped the wrong answer. Waiting for an admin, who knows the time, is a cost. |
| E32 | b9c9189f asked for a value that the admin knows. That is a step in an upgrade, which the test was not given. |
| E55 | c48e0cd8 refused the wrong thing. Older credentials could be refused until an admin confirms the list. |
| E12 | e60b7154 saved the job. The harms that were shown are waits, and the loss was only read. A restore could wait out the limit of a job that its backup has. Giving the frozen time back was not tried. |
| E24, the rest | Holding a job that exits past both its limit and its fence |
| E80, the rest | Hardness rules out only huge cases. A search could go on in the background until the start. |
| E84, the rest | A larger pool is a cost. A replacement could also stop preemptible jobs. |
| F68 | None of its four options was built, and some only cost time or narrow it. |
| E61 | A home could tell its host of a workflow when that is submitted. |
| E74 | Holding the account's lower jobs, or keeping room in the limit |
| E68 | Waiting for the plans of only those higher jobs that came first. Reading `PriorityTier` |
| E34 | Refusing the file, or saying that it is unverified |

## A third reader's answers

This reader was a model too, and these replace the rows above.

| Row | Answer | Why |
| --- | --- | --- |
| E27, E32 | Cannot be fixed | A plain power cut or upgrade looks the same, and must need no admin. |
| E55 | Only where no agent knows | A short wait for agents is untried. |
| F97 across a cut, E9 with its witnesses away | Those parts cannot be fixed | A cluster must serve without the parent. |
| E56 in a group of one | That part cannot be fixed | The client sees the same bytes. |
| E34 | Not agreed | Refusing the file is a cost, and saving its identity is untried. |
| T26-7 | Not agreed | The manual lets such a workflow fail at once. |
| T28-4 | Not agreed | Dating the cut is untried. |

## What came of earlier refusals

| Row | Outcome | Not tried |
| --- | --- | --- |
| T12-3, T12-7 | Fixed, by rejoining with the epilog owed, and by a baseline of routes | |
| E1 | Narrowed: a fence waits for a look at the receipt | The same on Slurm |
| E3 | Narrowed: an agent stands in for a paused watchdog | A check of the wall clock, for one that stood still |
| E5 | Narrowed, by a variable that `ssh` passes on | A hook in `sshd` |
| E6 | Narrowed, by another mark | Always draining, or refusing scripts with no control group |
| E7 | Narrowed, by stubs of keys at the clusters | |
| E11 | Narrowed, by watching routes from the start | Holding a job that is already `unknown` |
| E18 | Narrowed: a script shuns the node. Draining on one user's streak (60879498) failed another's booking, and was undone | A jury of other machines |
| E31 | Open: a refusal (700ac7f7) failed sound steps, and was undone | |
| E45 | Open | A prolog for a neutral job |
| E50 | Open | A mount, or another launcher |
