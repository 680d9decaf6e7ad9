# Running a script

## The problem

A lease must hold while the agent is paused or restarting. A root agent must touch
nothing with more rights than the script's owner has. And a node must not be called
empty while anything of its last script lives. The options below were weighed on
paper. Only the chosen ones were built.

## Talking to the watchdog

| option | against it |
| --- | --- |
| a Unix socket | its path is limited to 108 bytes, and a site's folder can be deep |
| signals and a pid file | a pid can be reused while the agent is down |
| polling files | adds its period to every end and every lease step |
| two FIFOs and an account file (chosen) | |

The watchdog inherits the writing end of one FIFO. A byte on it means "read my
account", and its end of file means "I am gone". That works the same for the agent
that started the watchdog and for a later one, and leaves no moment at which a
watchdog exists but looks dead.

The first version wrote its account from the loop that enforces the lease, so a hung
disk could have delayed a kill. A goroutine of its own now does the disk work.

## The owner's rights

The cheap way is to open the output on a thread with the owner's file-system ids.
But that thread keeps root's other powers, which reach into `/proc`, and an output
that is a FIFO or on a hung mount blocks the opener. So the watchdog starts the
program once more, and that process becomes the owner for good, opens the paths,
checks the window again, and turns into the script.

That costs a second start of the program, about 14 ms. Over 12 two-piece workflows
with T = now, on a loaded machine, scripts ran their first command 43 to 68 ms after
T. When T is in the future, the watchdog is already waiting.

The script is a real file in a private folder. A memfd would need no clearing up, but
programs that reopen their own path from a child process would fail. A bare file in
`/tmp` would put `/tmp` on Python's import path.

## Finding every process

Control groups would be exact, but need root or delegation, and Tutti must run without
either. The watchdog is a subreaper instead: it has no children exactly when the
script has no processes. That fails only if the watchdog itself is killed. The kernel
then kills the script, and the agent kills the owner's processes that are still in the
session or carry a mark in their environment. A process that sheds both is missed.

## Under load

400 half-second scripts ran on one agent with 16 nodes, which was killed with SIGKILL
and restarted 12 times while they did. Each script ran exactly once, as attempt 1,
every job completed, and no record or process was left behind.
