# E14: a third equal `sbatch` gets the first one's job

**Found by.** A model, in the journal.

**How it showed.** One `sbatch` lost its answer, an equal one failed and named that job, and a third, which was meant as a new job, got it with a warning.

**Test.** `TestAThirdEqualSbatchThatIsMeantAsANewJobMakesOne` is expected to fail.

**Why it stays.** A tool that retries sends the same three commands, and the released manual promises it the id. Failing until `--repeat` or `--new` is given would stop every such tool for good, since none knows those options. Making a new job would run its work twice.
