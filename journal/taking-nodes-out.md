# When a node is taken out, and when it returns

## The problem

A node could be drained by Tutti for one thing, a failed launch, and returned when the same launch passed. Prologs, epilogs and health checks add
three more ways to fail, and `power_off` a fourth. For a prolog there is no test to repeat: running it needs a job. And a check that passes says
little, since the node may then fail the next prolog, and the next. Each such round costs a job minutes, or a workflow its spare.

The opposite danger is larger. One typing mistake in a prolog fails on every node, and so does a prolog that needs a home folder which one user lacks.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| Drain until an admin resumes, as Slurm does | A mistake at night empties the cluster until morning. With 1% of nodes sick for hours at a time, nodes are only ever lost. |
| Bound how many are drained, as for one user's launches | Past the bound, nodes that are truly sick stay in service and take job after job. |
| Run the failed epilog again as the node's test | A centre's epilog need not be safe to repeat once an admin has resumed the node and another job is on it. |
| Keep a third offender out for good | Three outages of a file system in a day would do that to every node. |
| **Always drain, and bound only how long** | One user's array can keep many nodes out, for 10 minutes at a time or until their next check, until its tasks are held or cancelled. |

So there is one rule. A failure of any kind drains the node as *unfit*. It returns once it has passed its agent's check and had its rest, which is none,
or 10 minutes where no health program could say that it has mended, or a day at the third offence. While over a tenth of the cluster is unfit, every record is
forgiven. That is also what bounds the nodes that are kept out for their record, with no second mechanism.

- A node's record is an archived row. It is read only when that node fails or is about to return, so a new leader loads nothing, and nothing need expire.
- The agent repeats a failed prolog or epilog until a scheduler has saved it. A failed health check is simply told each time, so an admin's `resume` lasts until the next.
- A simulated agent leaves out the checks that could only pass. Otherwise 25,000 agents would make 36 million events in a simulated day.
- Drains are now saved once in a batch, since each row has all the nodes with one reason.

| All nodes fail their check, each in a report of its own | The leader's time to drain them | Longest batch | To return them |
| --- | --- | --- | --- |
| 25,000, at 100 reports a batch | 0.29 s | 16 ms | 1.1 s |
| 5,000, at one report a batch | 1.0 s | 17 ms | 0.8 s |

That is one run of the fleet alone, on a shared machine. The second row is what saving for each report would always cost, and it grows with the square.

## Running the programs

We first meant to run a prolog as a script under a watchdog, which has limits, records and adoption already. But a watchdog kills all that a script leaves,
and centres' prologs start daemons. So the admin's programs have a small *keeper*, which kills the whole tree only at the limit. A `prepare` command
must leave nothing, and does run under a watchdog.

A keeper holds a lock on its folder and writes its result there. So "run it" and "take it up after a restart" are one function: lock, read the result, and start it if there is none.

## Wrong guesses

- We took it that a job whose prolog fails would use up its tries. But a failed node is replaced before any attempt begins. On real processes, one job of one node
  drained all 40 of a cluster within 6 s, and would have done so every 10 minutes. Such a job is now held. Holding it after three nodes would be kinder to the cluster, but nodes
  are picked in order, so a sound job meets a sick rack's one after another. Nodes with an earlier offence are not counted, since on a full cluster those are the ones that come free.
- Unfit nodes were to be warnings of their cluster. `tutti up` waits for warnings to pass, so one sick node would have held up every start of the site. The page lists them by itself.
- A keeper that was stopped by its machine's shutdown recorded a failure, which would have drained the node after each reboot in an epilog. It now records nothing, and the epilog runs again.
- A `prepare` command's last words were to be in its job's reason. Anyone can read that, and such commands print addresses with tokens. The reason names the output instead.
- The outside check's first run left `epilog_limit` at 10 minutes. Until a cluster has seen an epilog, it plans for the limit, so a fixed start that was agreed in the first second lay 10 minutes off, and outlasted the run.

## A second reading

**Blame by user.** The count was for each job, so an array of 100 one-node tasks drained all 64 nodes of a simulated cluster and none was held. A job that asked for the whole cluster could never
reach its size and 16 more, nor could one on a small kind of node. And a held job's nodes stayed out for 10 minutes.

| Option | Against it |
| --- | --- |
| Count for each array | A loop of `sbatch` does the same harm. |
| Clear a user's count at any prolog of theirs that passes | One sound job now and then hides a bad array. So a pass clears only its own job's or array's failures. |
| Return the nodes at their next check, so that a sick rack cannot take a user's whole queue in seconds | Built first. On real processes, 100 bad tasks kept 40 nodes from a sound job for over 200 s, a minute for each wave. That harms everyone, to spare one user a release. |
| Keep those nodes only from that user | The plan counts nodes, and cannot tell users apart. |
| **Count for each user, hold, and let the nodes off** | It cannot tell a sick rack from a bad user at first. The rack shows once it fails for someone else, and that is not counted. |

After the same array, a job for all 64 nodes now starts within 5 s of its submission, where it had waited out their 10 minutes. Our first try missed the node that replaces a failed one just before its job is held:
it fails with no berth, so each node now remembers whom it was prepared for.

**The epilog's first guess.** The outside check was given `epilog_limit = "3s"` after its first run. That run broke no promise: it ended before a start that was rightly 10 minutes off, since a smaller guess could lose a new site's first workflow.
But a job is planned with the longest tail of all the kinds that suit it, so one kind that nobody used kept nearly every job at the limit for good. Such a kind now borrows the others' longest time, as one sample. Prologs do not borrow, since a wrong guess there loses a start at once.

**The first health check** after a boot now ends before the agent connects. Doing that at every start would keep running jobs from their leases, and draining unchecked nodes would cost starts at each restart of an agent.

## A third

**Epilogs are blamed as prologs are.** We had let no node off, since it may really be unclean. But it returned after 10 minutes all the same, and no cleaner, while one user's array of 100 tasks kept all 64 nodes from everyone. Only a health check can tell, and a node that is let off must still pass that.

**The counts are saved,** in one archived row for each program. A new leader had let as many nodes fail again.

**A kind that is never used** kept every job that it suits at `prolog_limit`.

| Option | Against it |
| --- | --- |
| Borrow the others' time as one sample, as for epilogs | One sample is allowed 26 times over, so a prolog of 30 s still gets the limit. |
| Borrow it in full | A GPU node's prolog is often the longest, and its first workflow would lose its start. |
| **Prepare an idle node of that kind beside a job, only to time it** | It costs 12 prologs, and happens only while nothing waits. |

## What is left

- Where over a tenth of the nodes fail prologs and no health check finds them, the first user to meet them has jobs held.
- Where an agent stands for many nodes, each has its own keeper, and 16 health checks run at a time.
- A prolog is told the spares among the job's nodes. An epilog on any machine but the script's is not told the script's exit code.

**Tests.** `fleet/offences_test.go`, `watchdog/program_test.go`, `e2e/health_test.go`, `e2e/prolog_test.go`, and `check run --plan programs`.
