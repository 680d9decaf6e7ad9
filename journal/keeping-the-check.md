# Keeping the check

The scripts of [the earlier independent checks](independent-check.md) were thrown away, so nobody could repeat them. `check/` is a new one that
stays. It is model-made, by a model that wrote none of Tutti, and its rules come from the manual.

## Choices

- **Users, faults and judge meet only in files.** So other machines' fault tools need write only a log, and an old record can be judged again.
- **Excuses are worked out from the fault log,** and never from Tutti's own reasons. The judge finds for itself when a group had no majority,
  so no fault of one replica can excuse a lost start.
- **Cuts go through relays.** The test hooks can only isolate a process from everything outside a set, clients included. Relays can cut a leader from its agents
  alone, and one way.
- **One account owns every script.** Fair-share is tried with fresh accounts, so the nodes need no users.

## That it can fail

| Build | What failed |
| --- | --- |
| A new leader forgets the throttle | the throttle, 9 times |
| Drained nodes are given out | starts on drained nodes, 48 times |
| Backfill ignores reservations | the order that was worked out in advance, 85 times |
| Holds outlive their link | nothing at first: every T was near, so each hold lapsed by itself. With one distant T added, 12 times |
| The release, on seven machines | 8 starts lost to a leader's cut links, and 8 undercharges |

## What it found

- An agent that was killed at T and stayed away made every whole listing refuse, for the 400 s that it was watched. The doubt now ends by T + 30 s.
  The driver found this by accident: it hung on a named pipe while it copied that agent's folder.
- One user's whole listings that pile up during a change of leader took 2 to 4 s, because they were put off for a second at a time.

## Rules and load that changed after a failure

| Failure | Change |
| --- | --- |
| Those listings | They were given 4 s, as the manual describes the refusal. That was taken back: the promise is 2 s |
| A job that died in a power cut was charged 262 for 266 | As the manual says, a dead agent's nodes may stop counting early |
| A hetjob's node on a slow disk started 3 s after the script, and was charged from then | On a failing agent, it counts from its task's start |
| Idle nodes were charged for 2 s more, behind a leader's slow disk | Other agents' nodes may then be charged 5 s more |
| A booking was refused, after an outage had outlasted its window | That refusal is allowed |
| A ten-minute outage left more work than four minutes could finish, and Slurm's commands took up to 12 s to fail | The users had gone by listings, of which there were none, and piled up thousands of submissions. They now count their own |
