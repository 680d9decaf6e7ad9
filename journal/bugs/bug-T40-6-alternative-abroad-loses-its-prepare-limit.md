# T40-6: an alternative that shared a script across sites had a `prepare_limit` of 1m

**Found by.** A model tester, on the unchanged programs, with no fault.

**How it showed.** The piece allowed 5m for a stage-in of 70 s. The job went to its alternative, at another site, and failed after a minute.

**Cause.** Such an alternative is given a copy of the script. It then seemed to have one of its own, and so had the usual limit.

**Fix.** The limit is copied with the script, unless the alternative states one.

**Test.** `TestAnAlternativeThatSharesAScriptAcrossSitesSharesItsPrepareLimit`.
