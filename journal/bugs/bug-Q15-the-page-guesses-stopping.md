# Q15: the page guessed which jobs were stopping

**Found by** a model tester.

**How it showed.** A job read `stopping` while it copied its results past its limit, and so did a guest whose pieces had ended. A guest in its grace read `running`. A search for `state:failed` alone said "No jobs."

**Cause.** The page added each job's limit to its start, and its server looked for the word "stopping" in the reason. Only a search with a name reached the history.

**Fix.** A summary has `stops`, the time from which its scripts are being stopped. It is zero when none is running. Any search that matches nothing listed can go on to the history, with a user's name in any case. An id beside a filter is taken as an id, and the header counts workflows whose state is unknown.

**Test.** `TestAJobThatCopiesItsResultsIsNotStopping`, `TestAGuestIsStoppingOnlyInItsGrace` and `TestPageFindsAFinishedJobByItsStateAlone`.

**Cost.** Nine bytes in each running job's summary.

**Left as it was.** The panel lacks staged paths and an array's indices. A partner's cluster that is down is not marked on its lane. In a narrow window the panel opens below the queue, and with one replica two columns of the health table overlap.
