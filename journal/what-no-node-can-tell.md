# What no node can tell

Models read these rows again. Each has two cases that give the same evidence and need opposite acts, or does no harm. Each has a test that is expected to fail.

| Row | The two cases | Earlier tries |
| --- | --- | --- |
| E3 | A paused machine must keep its job from running again, and a dead one must not. Both are silent. On waking, the kernel may run the script before the watchdog | [bug 005](bugs/bug-005-waking-past-the-fence.md) |
| E4 | A script under a paused watchdog needs its other nodes kept, and a dead one's must go to the workflow that was promised them. Tutti starts nothing more on them in either case, so the harm is that of E5 | [bug 004](bugs/bug-004-nodes-reused-beside-a-script.md) |
| E5 | A command that a script starts by `ssh` must be killed, and its owner's own login spared. Both are children of `sshd`. A hook in `sshd`, or an `ssh` of Tutti's own, would be a new feature, and neither was built | [what a node keeps](what-a-node-keeps-of-a-job.md) |
| E6 | A job's daemon with no mark must be killed, and one from `cron` spared | [bug 009](bugs/bug-009-outliving-a-killed-watchdog.md) |
| E12 | A frozen machine needs the job's other nodes kept past its limit, and a dead one needs them given back as promised. With no fence a settled job's dependents could run beside it | [leaving it alone](leaving-a-job-that-runs-once-alone.md) |
| E45 | While one user alone has met them, a sick rack needs draining and a prolog that fails for that user does not. A prolog cannot be run without a job | [taking nodes out](taking-nodes-out.md) |
| E51 | The kernel must allow the script's `bind`, and refuse the same call from a stranger | [bug 028](bugs/bug-028-port-taken.md) |
| E110 | No harm: a step waits for every node, so a script that exits first has asked Tutti for none of them | [bug 218](bugs/bug-218-restart-at-launch.md) |
