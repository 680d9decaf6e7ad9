# T78-2: a short outage of LDAP on a bridge's machine failed a workflow for good

**Found by** a model tester, on real Slurm.

**How it showed.** A user's first workflow failed for "no account". Under an Operator's rights a known user's failed too, and blamed the sudoers rule, when only the rule's group or the Operator's own account could not be looked up.

**Cause.** A failed look-up was final unless the replica had met the user, and any complaint of sudo's was final.

**Fix.** A failed look-up is final only for a name that no account can have. Sudo's refusal is final only if it has never served that user under this replica, and the Operator's own account can be found. Otherwise the workflow waits for up to 10 minutes.

**What stays.** If only the rule's group is missing, at a user's first workflow, sudo says just what it says when there is no rule. That still fails at once.

**Test.** `TestAUserWhoIsNotFoundAtHerFirstJobIsNotRefusedForGoodAtOnce`. The half about sudo has only the tester's script.

**Cost.** A workflow whose owner really has no account there fails after 10 minutes.
