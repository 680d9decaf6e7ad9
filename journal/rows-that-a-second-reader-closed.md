# Rows that were closed without a fix

A row is closed as no bug, or as beyond fixing, only if a reader who did not argue that agrees. That reader was a model, and judged by reading.

## Agreed

| Row | Why |
| --- | --- |
| E4 | A node is free once its own agent has emptied it. What is left is E5. |
| E30 | A slice is a node, by the design and the manual. |
| E41, and E49's full disks | Each is an honest refusal, and loses nothing. |
| E47's records of keys | Nothing is lost, or answered wrongly. |
| E110 | The manual has long stated that outcome, and no step can have reached the node. |
| E15 with the old site still running | The manual says to stop it. |
| F25 as a hold, and not a completion | Both orders of events give the same reports. |
| T13-6 | To pass could cost the older job its deadline. |
| E52 | It cannot be fixed: one attempt failed, and the other breaks other libraries. It stays in the README. |

## Not agreed, and what is left to try

Most of our arguments failed for one reason: what we called impossible was a cost.

| Row | Not tried |
| --- | --- |
| E1 | Waiting to read a receipt where the schedulers were away, and on Slurm |
| E3 | A check of the wall clock, for one that stood still |
| E5 | A hook in `sshd`, or a shim for `ssh` |
| E6 | Always draining, or refusing scripts with no control group |
| E7 | Stubs of keys at the clusters, or a refusal |
| E9 | Waiting for a parent that is slow or out of reach |
| E11 | Holding a job that is already `unknown` |
| E12 | No fence for a `no_requeue` job |
| E14 | Failing until the user says which is meant |
| E16, E27, E32, E55 | Refusing until an admin confirms |
| E18 | A jury of other machines. Draining on one user's streak (60879498) failed another's booking, and was undone |
| E28 | Charging for a cancelled start |
| E31 | A refusal, with `--mpi=none` as the way out |
| E34 | Saying that the file is unverified |
| E45 | A prolog for a neutral job |
| E50 | A mount, or another launcher |
| E51 | Handing over a bound socket |
| T12-3 | Rejoining with the epilog still owed |
| T12-7 | A baseline of routes, as pieces have |
