# Scripts run in the simulator, under the real watchdog's rules

This shows G1, G3, G6 and G12 in the explorer. Other entries close them. It does not reach G4.

**The problem.** Every simulated agent had `nil` for its scripts. A model reviewer measured that 180 seeds reached none of the code that runs scripts, and nearly every open loss lay there or in what schedulers make of it.
So those bugs were found by hand, on real processes, and a third of their fixes made new ones.

**The decision.** The watchdog's rules moved, unchanged, into `scheduling/watch`, which does no I/O and sees a `Kernel`. The real watchdog is one driver of that, and a machine of `lab/scriptsim` is the other.
A machine outlasts its agent, and writes its own account of every process in the record. The audit judges that account, and no longer an agent's word for it.

| Option | Why not |
| --- | --- |
| Grow the fleet's test `actor` into a simulated watchdog | It is a second copy of the rules. The fix for G3 changed those within half an hour of the move, and the simulator needed three lines to follow |
| Give the agent's runs without scripts more manners | They die with their agent. G6 and G12 both need a script that outlives it |
| Real processes under a false clock | A seed would not repeat, and would take minutes in place of half a second |
| A new sort of seed, with only its own judges | It would meet no other feature. Most of the finds below needed two |
| **A bit of the seed, with the old audit and five more rules** | Chosen. Seeds without the bit mean what they did |

None of the others was built. The agent's side of a watchdog and of a prolog, which is mostly files, is still written twice. Only its inferences are shared.

## Coverage

Each column is the share of statements that `tutti explore --seeds 180` and `tutti explore --slurm --seeds 20` reach together, in a build with `-cover`. Afterwards a third of the 180 have scripts. That was the default for a while, and is no longer: with scripts the audit does not judge every end, so those seeds were judged less strictly than before. `--scripts` asks for them.
Other work changed the same packages in between, and a restore no longer adopts runs, so not all of the gain is due to scripts.

| Code | Before | After |
| --- | --- | --- |
| all of `scheduling/` | 76% | 79% |
| the watchdog's rules | 0% | 73% |
| `agent` | 71% | 85% |
| `fleet` | 65% | 79% |
| its receipts | 26% | 84% |
| its epilogs that wait | 25% | 94% |
| its hetjobs | 48% | 100% |
| its streaks, and its shunning | 5%, 6% | 80%, 33% |
| `parent` | 82% | 85% |
| `planner` | 87% | 87% |
| `hosting` | 80% | 81% |
| `child` | 76% | 77% |
| `bridge`, `pilot` | 74%, 83% | 75%, 79% |
| `partners` | 70% | 70% |
| `lobby` | 63% | 67% |
| `jobspec` | 60% | 66% |
| `stowage` | 19% | 45% |
| all of `scripts/`, with the guards | 0% | 0% |

So the aim of 80% in every package that decides anything is not met.

## What it found

On the code from before their fixes, G12 showed in the first 60 seeds, and G1 in 14 of 100 with mixed features. G3 showed in 5 of 40 with services and graces. One seed of those 100 ran completed work again, which we took for G6 and did not trace.
All four are now planted bugs. The explorer caught G1 within 4 seeds, G3 within 16, G6 within 44 and G12 within 187, and each of those seeds passes without its bug.

The fixes were written meanwhile, and fresh seeds then found these in them and beside them:

| Find | It took |
| --- | --- |
| A hetjob at its limit was `completed` or `failed`, if a later piece's second node ended its tasks a few milliseconds first. It is mended | no fault |
| A look for a receipt that got no answer counted as one that found none | an old disk, and a second silence |
| A `no_requeue` job that had left a receipt failed, on an end that its agent had only inferred | an old disk |
| No receipt was looked for once a restart had been asked for | an empty disk |
| A machine that lost power before its first report was flushed had its loss dated at its return | a power cut |
| A child looped for ever at one instant, between a run that awaited a replacement and an epilog that was due | a lost node |
| An epilog on one cluster ran beside the next attempt's prologs on another | a failed launch |
| A restored cluster's report of an old piece made its parent panic | a restore |
| A job times out if a restart is asked for just before its script exits, and its agent returns just before the limit. **It is open, as S1** | an agent that is away |
| Stage-ins that took under 2 node-seconds were charged about 8. We did not trace it. **It is open, as S2** | a change of leader |

**Fresh seeds still fail,** mostly by false alarms. These batches all had scripts and mixed features, and each was played after the one before had been traced.

| Seeds | Failed | Of which true bugs |
| --- | --- | --- |
| 927 | 10 | 1 |
| 280 | 5 | 0 |
| 96 | 1 | 1 |
| 277, once the audit had been made stricter | 4 | 0 |

That is about one in 80, against one in 600 without scripts. Each false alarm was mended, but no large batch was played afterwards, so 10,000 in a row are far off. The last 180 default seeds all passed.

## Wrong guesses

- We expected the old audit to be of no use with scripts. With no change it passed 43 of the first 60 seeds. What it lacked was that a piece has its script's outcome and its script's time, that a script may leave its grace early, and that it may start again.
- Runs cannot tell a restart from an end. We first had every older rule pass over such a job, and gave scripts at least 0.1 s of work to suit the rule on starts. A second model reader found both too loose. Now only its ends are left to its processes.
- Our first sick node failed its launch in a way that no real launcher does, and a cluster of one machine then tried the job for ever. The model was wrong.
- We took a guest to have one folder at its host. It has an id for each cluster there, and so a folder for each.
- We made the rule for owed epilogs stricter, and forgot that a simulated node's failure also makes its agent forget.

## What is left

- **Slurm.** The guards' decisions are not a state machine, so a model of them would only repeat our own beliefs. Pilots still have no scripts.
- **Restores.** About 35 trial seeds broke no rule on overlaps, files or reruns. But the restore's own judge reads runs, and raised false alarms in most of them, so bit 54 still turns scripts off.
- Steps, tunnels, owners' signals, a machine's orderly shutdown and a watchdog that stalls beside a live agent are not simulated.
