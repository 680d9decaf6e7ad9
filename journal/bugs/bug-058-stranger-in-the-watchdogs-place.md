# 58: another account could have a program run as a job's owner

**Found by** a model that tested the nodes.

**How it showed.** A script called `srun` from its SIGTERM trap. Another local account listened at the watchdog's address, claimed to be
another version, and lent its own program, which `srun` then ran as the job's owner.

**Cause.** The address is an abstract socket, which any account can take once it is free, and the watchdog closed it as the grace began.
Its name follows from the script's folder in `/tmp`. `srun` never asked who had answered, and trusted that same user for the program.

**Fix.** Two, of which either is enough for the case.
- The watchdog shuts the socket down for reading and never closes it. Linux then refuses callers, and the name stays taken.
- Every caller checks the listener: root, its own user, or a process above itself. The last is for a user namespace, in which root has
  the id of every stranger. A stranger counts as "the job is being stopped", so it cannot make stopped tasks look finished either.

**The same mistake elsewhere.** A script's control group had the name of its folder in `/tmp`, and was made first. A reader of
`/sys/fs/cgroup` could make the folder, and so spoil the launch. The group now has a digest for a name. The lender's socket already checked its
listener, a step's TCP ports use TLS with the run's key, and PMI is an inherited socket pair. PMIx is [bug 48](bug-048-libpmix-port.md).

**Tests.** `TestAWatchdogKeepsItsAddressThroughTheGrace`, `TestAnotherUserIsNotTakenForTheWatchdog`.

**Cost.** At first it [refused `srun` in a rootless container](bug-263-srun-in-a-rootless-container.md).
