# Bug 6300: the outside check's revocations never succeeded

**Found by** the lead, a model, in a run of the plan `any`: a job stayed held in doubt to the end, though the load releases such jobs.

**Cause.** The load revokes from a copy of the site's keys, which lacked `holders`. Since [E114](bug-E114-misspelt-name-with-no-list.md),
`tutti revoke` fails for a name that is not on that list. So the admin's role repeated its first revocation until the users gave up, four minutes
after the faults. Only then did the load begin to release jobs in doubt, with no time left. In every plan, the rule about revoked credentials had
no checks at all, and that went unnoticed because its promise has other rules. The lost minutes, with a starved machine, also made a run of `reserved` outlast its reservations.

**Fix.** The copy has `holders`. The product was right.

**Test.** The judge now fails a revocation that never succeeds, and `go test ./check/judge` forges one. The first record fails that rule.

**Wrong guess.** The reason names `release --rerun`, so the load's plain release looked refused. It had never been sent.
