# A start is an exec

**The problem.** No piece may start over 5 s after T. The launcher looked at the clock and then called `exec`, so a slow file or a pause in between began a script 15 s late ([Q17](bugs/bug-Q17-a-script-begins-after-its-window.md)).

| option | result |
| --- | --- |
| Open the interpreter before the look | The open may be quick and the `exec` slow. It is kept, so that a rehearsal finds a hung mount. |
| The watchdog kills a launcher whose pipe is still open | It may be paused too, and then races the launcher as both wake. It is kept for a launcher that is stuck earlier, or later in `exec`. |
| `alarm`, which survives `exec` | Nothing could cancel it, so it would kill the script. |
| A POSIX timer that sends SIGKILL (chosen) | `exec` deletes it at its point of no return. So the kernel itself decides between the start and the kill, with no race. |

The launcher's pipe closes at its `exec` and at its death alike. If the watchdog sees that within the window, that moment is the start. If it sees it later, the process's name says which it was.

**The profile.** A piece's login profile now runs before the start, and so must fit in the window, or [be given a lead](bugs/bug-Q17-a-slow-profile-never-starts.md). An ordinary job has no partner to be late for, and a piece with `needs` waits anyway, so theirs still follow the start.

**What stays.** What the interpreter loads after its `exec` is the script's own time.
