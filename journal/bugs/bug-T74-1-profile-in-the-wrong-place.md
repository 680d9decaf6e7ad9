# T74-1, T74-2: a pilot ran the profile in the root folder, and left its daemons behind

**Found by** a tester, which is a model. It came from the fix of [Q17](bug-Q17-slow-profile-on-slurm.md).

**How it showed.** A profile's `. ./env.sh` was lost in silence. Its `ssh-agent` outlived the job, under `proctrack/linuxproc`.

**Cause.** The pilot ran it in its own folder, and outside the watchdog.

**Fix.** It runs in the owner's home, under a process that adopts its orphans and kills them when the pilot ends.

**What failed on the way.** We first killed by a mark in the environment. An `ssh-agent` lets nobody read that.

**Tests.** `TestBridgeRunsAWorkflowAtAnUntidyCentre`.

**Cost.** One more process for such a pilot.
