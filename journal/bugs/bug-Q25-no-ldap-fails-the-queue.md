# Q25: ten seconds without LDAP failed 26 tasks of 30

**Found by** a tester, which is a model.

**How it showed.** Each task that was launched meanwhile failed at once with "no account", so the queue drained through the nodes.

**Cause.** `getent` answers alike for an account that is missing and a directory that is away. That answer was the job's failure.

**Fix.** A launcher repeats the look-up for 3 s. A miss then costs a try and not the job, so the 3 s are also the pause between tries.

**What went wrong on the way.** We thought of failing the job if its user had never run on the cluster. That would still fail a new user's jobs in an outage, and needs saved state.

**Test.** `TestAnAccountThatIsNotFoundCostsATryAndAPauseButNotTheJob`.

**What it costs, and what stays.** A job whose account is really missing is held after about 20 s, where it failed at once. So are the jobs that are tried in a longer outage. A job's other nodes need the account too now, unless it has `no_requeue`.
