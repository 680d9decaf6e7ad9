# A keyed retry was refused though its job existed

**Found by** testers, which are models, on real processes.

**How it showed.** The repeat exited with 2 or 3, and the job ran all the same:

- after `max_limit` was lowered, or the user had left the account, or had another first account;
- from a requeued script on another node, because `HOSTNAME` had changed;
- with `--begin +2h`, if the first try had waited out an outage of over 30 s.

Within one command, a lost answer and then such a refusal were reported as "nothing changed".

**Cause.** The key was looked at last, and a job was known by what the command came to at that moment, with the site's defaults filled in.

**Fix.** The lobby looks for the key before any check. The commands send an origin, a digest of what was typed and read, and tries with one origin are one job. If
origins differ or are missing, the specs are compared as before, but an account that neither try named does not count, nor does what a run sets for itself. If the site
no longer has a place for the script, the command asks for the key before it says so. In the client, any refusal after an unanswered try is unknown.

**Tests.** `TestARetryFindsItsJobAfterAnyEditOfTheSite`, `TestAJobIsKnownByItsOriginAndRecallMakesNone`, `TestAKeyOfAnyFormatCountsTheSameThings`,
`TestACommandsOriginIsWhatWasTyped` and `TestAnyRefusalAfterALostAnswerIsUnknown`.

**Cost.** Bad input whose first try is lost exits with 6, and only its repeat with 2.

**What is left.** Without an origin, as from an older client, an offset must still match within 30 s, and a default that the client took from the site must be the
same. The refusal then names the job.
An older client also dropped a user's own `SLURM_*` variables. With one of those set, a newer client's repeat can be refused as differing in its environment, which it does.
Neither breaks a promise, since a key is refused for a job that differs, and no second job is made.
