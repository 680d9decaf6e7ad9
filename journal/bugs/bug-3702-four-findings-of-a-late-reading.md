# Four findings of a late reading

A model that had written none of the code found these, and another fixed them.

## A dead machine was overcharged

In `check run --plan machines --seed 7`, `dies-under-step` paid 67 node-seconds too many. Its second machine died at 195 s, and its script ended at 268 s, before that machine was given up.
`Fleet.charge` counted every share for at least as long as its script.

The first fix lowered the charge again as a share was given up. Three other paths raised it once the machine had booted: an agent with no record, before or after the giving up, and one that inferred the end from its record.
That was 28 node-seconds for 18. The rule is now in one place. A share that started, and whose end nobody saw, has *vanished*, and the script's time adds nothing to it.
An agent that only restarted finds its watchdog alive and gives a true end, so its nodes still count. `TestADeadMachineThatBootsAgainIsStillChargedToItsLastWord` has each path.

## Two scripts noted an exit with 0, and ended as `timeout`

That was in the same run, whose machine was out of memory. Both verdicts were right, and the first reading of the notes was wrong.

| Job | Its limit ran out at | The note says | What happened |
| --- | --- | --- | --- |
| `duet21` | 12,680.6 s | 12,678.4 s | The script reads the clock, and then writes. Its file was last written at 12,681.4 s. |
| `j2107` | by 12,661.6 s | 12,663.7 s | The first reading counted the limit from the script's first note, which came 3.5 s after its start. |

So each was still alive at its limit. A script that exits with 0 in its grace has timed out, as in Slurm.

## An old site whose nodes end in `-slice1` did not open

A slice was told by its name alone, so to accept those would have merged them into one machine.

| Option | Verdict |
| --- | --- |
| Have the admin rename them | An upgrade must need no such step. |
| A rarer mark | Every string of letters, digits and `-_.` was a lawful name. |
| A sign that was never allowed, as in `gpu01+3` | Open MPI refuses it, so a script would know its slices by other names than `sinfo` and `--exclude` do. |
| **Read names so only in a cluster that has slices** | Chosen. Every reading now takes a `hostlist.Naming`, so the compiler found them all. Orders carry it to the nodes. |

A cluster that has had such a machine can never have slices, and the other way round, since removed nodes keep their names and agents.

## Spares ignored machines

A hold of 8 to 255 slices kept one spare slice, and a machine that dies takes all of its own. In `TestAHoldOfSlicesKeepsItsStartWhenAMachineFails`, backfill took the rest and the start was lost.
The spare is now at least a machine's worth. That is enough wherever they lie: one machine takes at most so many from the count. Smaller holds have no spare, as on whole machines.

## The mark on an output outlived a launcher that was killed

It blocked every retry until `chmod -t`. [A retry now writes elsewhere](../what-a-node-keeps-of-a-job.md).
