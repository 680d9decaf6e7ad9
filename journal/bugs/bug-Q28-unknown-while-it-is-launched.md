# Q28: a job was `unknown` while its launch took over a second

**Found by** a tester, which is a model.

**How it showed.** Its output file took 1.8 s to open. It read "no word from a1", though that agent answered throughout.

**Cause.** Questions wait a second for word of a start, and any start that was still unconfirmed then counted as a silence.

**Fix.** While each agent that has yet to confirm has said that it has the order, and is in touch, the job is `pending` with the reason "it is starting". That ends before the 5 s which news of a start may take.

**What went wrong on the way.** We thought of having questions wait for the whole window. One hung node would then have delayed every listing by 4 s.

**Test.** `TestAJobWhoseAgentIsLaunchingItIsUnknownOnlyOnceThatIsOverdue`.

**What it costs, and what stays.** An array counts such a task as running, as it already did for the first second.
