# A shorter manual

The manual had grown to 57,000 words, and read like a specification. Each fix had added the sentence that made it exact, so a user who
wanted to know why a job waits met the bounds of the planner's search. Older pages also contradicted newer ones.

| option | words saved | verdict |
| --- | --- | --- |
| Drop the rule-by-rule lists of the audit, the outside check and the explorer | about 3,000 | Taken. They repeated the code, and went stale with each change to a judge. What each judge *cannot* see stays, since no code says that. |
| Drop what `--help` or a message already says | about 1,200 | Taken. |
| Say what a user acts on, and leave out the timing of internals and corner cases | about 6,000 | Taken. Limits and formats stay. |
| Shorten the promises, the formats or the figures | up to 5,500 | Not taken. People rely on their exact words. |

The savings are estimates from the pages' word counts. The last full text is at 9df72c1b, for anyone who needs a judge's excuses or a corner case as it was specified.

## Reasons that left the manual

- A loss counts as coming before a script's exit if it comes up to 0.25 s after it, because two machines cannot date one moment more exactly.
  The watchdog calls the roll of its other nodes as the script exits, so that one which dies later is not blamed.
- A process that a script starts by ssh is never stopped, because it cannot be told from its owner's own login.
- Two signals of one number are sent up to 0.5 s apart, so that the kernel does not merge them.
- A group whose heartbeats have lately been late waits longer before an election, so that a busy leader is not taken for a dead one.
- A leader checks a tag from every agent at each beat, since a relay could otherwise speak for a machine that has died.
- A hold needs its nodes free for 2 s before it begins, so that the jobs ahead of it may start that much late.
- A cluster keeps the nodes of a workflow whose attempt is in doubt from lower jobs, because it is requeued only once it has ended everywhere.
- A booking is refused on a cluster that keeps its own Slurm, because holds there go when the bridge is down.
- A workflow whose piece Slurm has ended is `unknown` during the epilog, because Slurm hides its reason until then.
- The members of an ensemble are early or late together, so their latest starts are at least five times their wait for each other.
