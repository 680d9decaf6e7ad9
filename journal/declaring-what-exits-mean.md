# The owner declares what an exit means

This is about E1, E3, E11, E14, E18, E24, E91, F25, T26-7 and T28-4. A model wrote the arguments, and a second reader has yet to agree.

**The problem.** Tutti guesses why a script failed, from probes of routes, streaks on a node and the timing of a service's exit. Each round of testing found a case that the guesses missed, and each new guess made bugs of its own: T12-7, T22-1, T22-5, T22-6, T26-1 and T26-4.

**The decision.** The guesses stay as they are, and get no more cases. The owner can say the rest.

| Setting | How it works |
| --- | --- |
| `retry_on`, `retries` | A listed code saves the same request as `tutti requeue`, before the attempt is judged. So arrays, deadlines, fences, late word, Slurm and partners need no new state. It also takes the place of a hold for a cut that was seen |
| `service_exit = "ignore"` | The watchdog reports the exit as one with 0, so no scheduler knows of the setting |
| `service_exit = "fail"` | The parent leaves out its doubt about the last 0.25 s |
| An array's hold | Six quick failures in a row on one node held the tasks that had not begun, once. It was removed: see the end |

| Option | Why not |
| --- | --- |
| Count retries by the job's restarts, and save nothing | A checkpoint chain or a lost node would use them up |
| Ignore a service's exit by default | A model that takes a crashed service for the end of its input would complete with half its work |
| Hold an array at every streak, as first proposed | A cluster that avoids the node finishes the array with nobody's help, and that would be lost. An array that fails on most nodes has a bad script or bad inputs, and tools wait for its end |
| Spare only an array that has failed on every node | We built that first. `TestAnArrayWithBadInputsShunsNoNodeForLong` failed, since one long task kept the last node untried |
| Hold it again after a release | A sweep with a row of bad inputs would stop at each. The release is the owner's word |

An array that fails at once, and has met no more than half of the nodes that suit it, is now held where it used to fail. The changelog says so.

## The cases that look the same

| Row | One case | The other | Tutti's choice | The owner's other choice |
| --- | --- | --- | --- | --- |
| E1 | The script exited with 0, and its machine died or was cut off before any other could learn that | The machine died a moment before the exit | It runs again | `no_requeue` holds it |
| E11 | The script failed because packets were lost between two probes, or on a route that no probe can take | It failed for its own reasons, with the same code | It fails | `retry_on` |
| T28-4 | The script failed for want of the last bytes of a piece that had ended, whose machine went off before they were read | It failed for its own reasons after that machine went off | It is held | `retry_on`, or `tutti settle` |
| E18 | A node lacks what the script reads | The inputs of those jobs are bad | They fail | `retry_on`, and the admin's `health` program |
| F25 | The model hung up, and the service exited with an error for that | The service crashed, and the model took that for the end of its input | It is held | `service_exit` |
| T26-7 | A try of `ready` hangs for ever | It is slow, and will pass | It waits until `ready_limit` | A shorter `ready_limit`, or `timeout` in the command |
| E91 | A node that has passed its rehearsal starts the script | It fails at `exec`, after the other clusters' last word has been sent | The lone part is killed, and the job is not run twice | Without `no_requeue` it runs again. A piece with `needs` begins only once all have started |
| E3 | The machine is dead | It is paused, and its kernel will run the script before the watchdog | The job runs again after the fence | `no_requeue`, or the admin's `power_off` |
| E24 | Only the agent and the watchdog were paused, and the script overran | The whole machine was paused, and the script used no more than its limit | An exit with 0 completes | None. The work is done in both cases |
| E14 | A third equal `sbatch` repeats a lost one | It is meant as a new job | It gets the earlier job | `--new` |

For E91, a further round before the start only moves the last message that can be lost. It would also have every start of such a workflow depend on the parent at T, so it was not built.

**What these arguments do not cover.** A script on Slurm leaves no receipt in its working folder, though one could be built, so that part of E1 is a gap and no limit. Likewise nothing probes the routes among a Slurm piece's nodes. That would only turn some failures into holds, and is a guess that we chose not to add.
An earlier reader wanted E24 held. That would hold every job that finishes in time on a machine which is suspended past its fence.

**Tests.** `TestAJobIsTriedAgainOnlyAsItsOwnerHasAsked`, `TestAFailureThatIsHeardLateIsTriedAgainToo`, `TestAServicesErrorMeansWhatItsOwnerHasSaid` and `TestAnArrayIsHeldAfterQuickFailuresInARowOnOneNode`, with twins on Slurm and at a partner. Explorer seeds with bit 45 have both settings.

## The array's hold was removed

Commits 1dc733d4 and e90e640f have it. It passed two runs of the outside check, and failed a third. Six workflows of one array failed at once on one node, and the hold then took two others' promised starts away, 6 and 9 s before T. They waited for a person for good.

So it was one more guess about a bad node, and it broke an appointment when it fired. Sparing promised tasks would have been a further special case, and would still have left a sweep with a run of bad inputs waiting unasked. E18 is open as before.
