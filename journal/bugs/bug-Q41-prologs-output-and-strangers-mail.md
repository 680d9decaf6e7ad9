# Q41-1, Q41-2: any user could read a prolog's output, and have the site mail a stranger

**Found by** a model tester.

**How it showed.** A failed prolog's last lines were in `tutti nodes` and in a held job's reason, for every user. `--notify-to` took any address, and the mail had a name that the user chose.

**Cause.** Both followed Slurm, and the manual only warned of them.

**Fix.** A drain's reason keeps the words, and the cluster cuts them off for anyone but an admin. What is said of a job never has them, and names the agent's log instead.
A notice goes to its owner, unless the site file's `recipients` allow the address. That is decided as it is sent, so it covers jobs and notices that were already queued.

**Not chosen.** Refusing such a job would break every script that has a `--mail-user`. It gets a warning. Cutting a job's reason for each reader would have touched listings, events and notices, and an epilog's words can be about the job before.

**Test.** `TestOnlyAnAdminReadsWhatAFailedPrologPrinted` and `TestANoticeGoesOnlyToItsOwnerAndToThoseWhomTheSiteAllows`.

**Cost.** A job's owner must ask an admin why its prolog failed. A site that wants mail to go elsewhere must say so.
