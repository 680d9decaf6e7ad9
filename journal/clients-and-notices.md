# Nine faults in the clients and the notices

Model testers found these by using the newest features as a user would. Only H4 and H2 need anything to go wrong. Each has a test that fails without its fix.

| Id | What the tester saw | Cause | Fix |
| --- | --- | --- | --- |
| H5 | Under `multiprocessing`, `get` gave another job, in the first or second pool | Forked workers shared an idle TLS connection | A forked process closes its copies, which sends nothing |
| H7 | Three tasks emptied one file named `o-%a` | Python never set `patterns` | `Route` says when to |
| H6 | A driver under `sbatch -n 8` made its children's `srun` run eight copies | Python passed on every variable, and no umask | `Route` says which to pass on |
| H1 | Of three `--mail-type` lines, only the last counted | Every option overrode the one before | They add up |
| H2 | A workflow began four minutes before the time in its `soon` notice | A fixed start pins only one promise | The notice's time is saved, as a floor |
| H3 | The retry of an `srun` held its nodes for 30 s, and failed | The site never has the command | It is refused |
| H4 | Eight notices that hung left everyone else four for each `limit` | Each round waited for its slowest run | Each notice runs by itself |
| H9 | `plan --suggest` offered four nodes for 20 tasks that need five | It keeps what each node has, and did not say so | It says how many tasks are left |
| N1 | Open MPI in a container could not be wired up | The path of its `libpmix` was only in the image | A path that the node lacks is passed over |

## Python's rules

H6 and H7 have one root. [The client is thin](events.md#the-python-client), and we had left out rules of `tutti submit` without noticing that they were rules.

| Option | Verdict |
| --- | --- |
| Copy them to Python | About a hundred names of variables, which would drift |
| Apply them in `Submit` | It cannot tell an inherited variable from one that was asked for, and other callers' jobs would change |
| `Route` returns the finished spec | A short request with many pieces would have the environment copied for each |
| **`Route` returns the variables once, and a flag for each piece** | Python makes that call anyway, so it costs no round trip |

Moving the rule showed one more that Python lacked: an admin's variables went into a job that was submitted for another user. Resource limits are still not passed on.
A key covers them unless it has a command's origin, so a program that was run again on another login node would be refused.

After the fix of H5, the tester's script hung at its 60th pool, and we suspected our hook. It also hung with the old client and workers that made no call.
Its harness had a handler for SIGTERM, which the workers inherited. Without that, 300 pools were answered rightly.

## Notices

We tried `--mail-type` on Slurm 22.05.8 and 24.11.5. Both add up the script's lines and the command line, and `NONE` undoes only the words beside it. So `sbatch --mail-type=NONE` does not silence a script, there or here.

Only the last of these designs for H4 was built.

| Option | Verdict |
| --- | --- |
| Separate rounds for repeats | One first try that hangs would still stop the rest of its round's queue |
| Deleting rows out of order | A new leader would have to read past any number of holes |
| One run at a time for each address | A dead address would hold only one run, but a busy one would lose seven eighths of its rate |
| **Lanes: a small saved queue for each run, which has one job's notices at a time** | A job's notices keep their order, and a new leader reads twelve queues. Each notice is written twice |

With eight repeats hanging, 16 of 40 other notices had come in 130 s. Now all 40 came in 6 s, as fast as they were submitted. Eight first tries that hang at once still delay the rest by one `limit`, and the manual says so.

For H2 we could have corrected the manual. But someone who is told to come at a time is harmed by an earlier start, and a fence already had the means to put off a workflow's parts.
The floor is the start in the last notice, so it is never more than ten minutes ahead. The simulator asks for no notices, so only a test on real processes covers it.
