# 181: `srun -o /dev/stdout` emptied the job's output

**Found by** a model that read the step's code. It repeated at the first try.

**Cause.** Opening `/dev/stdout` opens the file behind it afresh, and the step truncated what it opened.

**Fix.** A name that is the caller's own output or error file is not opened. The tasks share the caller's stream.

**Test.** The last case of `TestAStepsPathsMeanWhatTheyMeanToTheShell`.

**Cost.** None.
