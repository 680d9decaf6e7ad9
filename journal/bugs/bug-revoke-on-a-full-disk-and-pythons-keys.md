# `tutti revoke` did nothing on a full disk, and Python dropped a key of 0

**Found by** two model testers, as leads.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| On a full disk `revoke` revoked nothing, and said that the schedulers had yet to hear | It saved its own list first, and stopped when that failed | It tells the replicas all the same, and then fails with the cause | `TestAFullDiskDoesNotKeepARevocationFromTheReplicas` |
| Two submissions with `key=0` made two jobs | Python takes 0 for false, and so for no key | A key that is not a string is refused | `test_a_key_or_an_id_that_would_be_misread_is_refused` |
| `"17001_4"` named job 170014 | Python's `int` allows underscores | Such an id is refused | the same |

**Cost.** None was seen.
