# 114: acknowledged signals arrived as one

**Found by** a model that checked jobs' states against its record of requests.

**How it showed.** Five `tutti signal USR1`, sent while the agent was paused, reached the script as one.

**Cause.** The watchdog sent the backlog within microseconds, and the kernel keeps one pending signal of each number.

**Fix.** A signal waits until the last of its number is no longer pending in any process that got it. A shell also merges signals that
come before it has run its trap, which cannot be seen from outside, so they are 0.5 s apart as well. That gap shrinks so that a backlog takes
about 5 s. A process that blocks a signal holds up the later ones for 5 s, once. Nothing is delivered to a frozen job, in which all would merge.

On a Slurm cluster the pilot spaces its orders to the guards in the same way, which also keeps a long backlog from holding up their leases.

**Tests.** `TestSignalsThatComeTogetherAreDeliveredOneByOne`, in which 4 of 70 came before, and `TestGuardsAreGivenABacklogOfSignalsOneByOne`.

**Cost.** A signal that follows another of its number can be 0.5 s later than it was.
