# Q5: a job completed with a result left out

**Found by** a model tester. The journal had admitted it as A1.

**How it showed.** A sibling ran `chmod -R` each second, and a task completed without its large result. So did one whose result was a link that led outside. Only the history said so.

**Cause.** A new ctime counted as a change. After three tries the file was left out, and that was a note and no trouble.

**Fix.** Where only the ctime differs, the sender hashes the file again and compares. Whatever is left out is a trouble, and fails the job. The one exception is a file that is being rewritten while another job in that folder has it among its results. An unreadable result no longer stops the others.

**What went wrong.** Without that exception, every task of an array would fail for its siblings' open files.

**Test.** `TestAChmodDoesNotKeepAResultFromComing`, `TestAResultThatKeepsChangingIsATroubleUnlessAnotherJobWillBringIt` and `TestTheResultsThatThereAreComeHome`.

**Cost.** A pipe, a socket or an outer link among the results now fails the job.
