# Q28: a job was `unknown` while its launch took over a second

**Found by** a tester, which is a model.

**How it showed.** Its output file took 1.8 s to open. It read "no word from a1", though that agent answered throughout.

**Cause.** Questions wait a second for word of a start, and any start that was still unconfirmed then counted as a silence.

**Fix.** Questions go on waiting while each agent that has yet to confirm has said that it has the order, and is in touch. That ends within 5 s of the order.

**What went wrong on the way.** We first answered `pending`, to keep listings quick. But the script may already be running on its first node, and the outside check rightly calls that a wrong answer.

**Test.** `TestAJobWhoseAgentIsLaunchingItIsUnknownOnlyOnceThatIsOverdue`.

**What it costs, and what stays.** A launch that hangs delays a listing of its job by up to 4 s, and not 1 s. An array counts such a task as running, as it did for the first second.
