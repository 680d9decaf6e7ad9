# One word, one meaning

The glossary had 28 rows. It gave two meanings each for survey, fence, machine, share, charge and hold, and explained a dozen words that
mean nothing outside this code. Counting each word's uses by package showed more of both kinds.

A glossary is cheaper than a rename, but every reader pays for it, and a search for one meaning finds the other too. So the commonest
meaning of each word stayed, and the others were renamed. No byte on a wire or a disk changed. Older entries use the old words.

| Was | Is | The old word now means only |
| --- | --- | --- |
| a bridge's survey | scan | a child's report of openings |
| a hold's booking, booked | claim, placed | a user's firm start |
| fair-share's booked usage, and shares | running usage, weight | a firm start, and an agent's nodes of a piece |
| a share of a whole | fraction | an agent's nodes of a piece |
| the lead before T, `ArmLead` | lead time, `ArmAhead` | the share that runs the script |
| doubt of a leader or a link, and of a clock | suspicion, uncertainty | a hold's deadline |
| a follower relays a call | forwards | an agent that carries others' sessions |
| `core.Machine` | `StateMachine` | a computer |
| PMI's fence | barrier | the deadline at which a node freezes a job |
| a watchdog's charge, account and pulse | spec, report, heartbeat | node-seconds, a user's account, and a Raft leader's pulse |
| a pass's cut and wall | cutoff, blockage | a network's cut, and the wall clock |
| ripe, sieve | `awaitingPartners`, skip table | |
| `Word`, `LastWord` | `JobNews`, `LastHeard` | |
| reign, pedigree, vigil | leadership, origin, hearing | |
| ward, scribe, wish, brand | handle, recorder, request, tag | |
| desk, door, shepherd, flock | allocator, endpoint (for PMIx, proxy), supervisor, task set | |

Some words keep a second meaning, because users type it: `tutti hold`, and the site file's `shares` and `lead`. A watchdog's files keep
their names, since a new agent takes over old watchdogs.

## What else a newcomer met

- **Effects in conditions.** 243 statements had the form `if c.saveJob(j); !j.queued()`. The effect now has its own line.
- **Five ways to inflict a fault.** We expected to merge some. There are three injectors, and the rest only call them: `sim` in virtual time, `launch` on
  real processes, and `check/faults`, which must share nothing with what it checks. `benchmarks/delay` and the check's proxy both copy bytes between sockets,
  but one needs exact timers and the other cuts by process, and they have about 15 lines in common.
- **Dead code.** We expected much in `lab`. `deadcode -test` found no function, and a search for fields that are never set found one option.
- **Rules by list.** The linter named each state machine's package in three lists, so a new package escaped it. It now goes by folder.
- **What the renames broke.** The planted bugs are edits to the source as text, behind a build tag, and five of them no longer fitted after the renames and
  other changes. No ordinary test noticed, so `.ci/run` now checks that each fits. To see that nothing else had changed, we compared the simulator's records
  before and after the renames, with and without faults: they were the same byte for byte.
