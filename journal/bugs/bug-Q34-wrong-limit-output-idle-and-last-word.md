# Q34: a Slurm piece had the wrong limit, no output, too much idle time and a moving last word

**Found by** two testers, which are models.

**How it showed.** Where nodes have a prolog, `squeue` told a 30-minute piece of 90. After an outage `tutti output` denied any output. `Idle` counted the time that Tutti was down, and a silence was dated from the last change of leader. A profile's `TMPDIR` became `/tmp`.

**Cause.** Slurm refuses a limit below the job's `--time-min`. A receipt left the output's name out. A new leader counts silence from its own start, and that time was shown. Slurm's default `TMPDIR` was laid over the login's.

**Fix.** `TimeMin` is lowered with the limit. A receipt names the output, unless that would overfill a comment of Slurm's. A pilot's last word is saved as a silence begins, and each minute. Idle time ends there, or at the job's end. Slurm's default gives way to the profile's.

**What failed on the way.** We feared that Slurm changes `TimeMin` only for a pending job. On 22.05 it does so for a running one too.

**Tests.** `TestBridgeRunsAWorkflowAtAnUntidyCentre`, `TestAReceiptNamesTheOutput`, `TestIdleLeavesOutTheTimeThatItsBridgeWasDown` and `TestASilenceKeepsItsDateWhileTheLeadChanges`.

**Cost.** A write a minute for each pilot. If a leader dies as a silence begins, that is dated up to a minute early.
