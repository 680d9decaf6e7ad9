# 28: `TUTTI_PORT` could be taken before the script bound it

**Found by** the model that built hetjobs' ports, which left it as a limit.

**Cause.** The port is only found free. Another job on the same machine could be told the same one, and any program could bind it.

**Fix, for Tutti's own jobs.** Whoever picks a port also takes an abstract socket that is named for it, and the watchdog holds that until the script has ended.
Every agent of the machine passes over such ports, through restarts too. The range lies below the kernel's usual ports for outgoing connections.

**What remains.** Another program can still bind it. A socket that kept the port would also refuse the script's own plain `bind`, so no fix is possible while the script does the binding. That was tried with a socket that does not listen, with `SO_REUSEADDR`, with `SO_REUSEPORT` and with neither.

**Why no socket can do it.** Linux decides a `bind` by the two sockets' addresses, options and users, and never by process. A rival that makes the same call as the script is therefore let in exactly when the script would be.
Telling processes apart needs a network namespace, which partners could not reach, a BPF hook, which needs root, or a seccomp filter, which without root breaks `sudo` in scripts.

**Tests.** `TestTwoScriptsOnAMachineAreNeverToldOnePort`. `TestNoOtherProgramCanTakeAScriptsPort` is expected to fail.

**Cost.** One descriptor for each script.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
