# 79, for steps: `..` named the wrong file behind a symbolic link

**Found by** a model that tested the nodes.

**How it showed.** In a folder reached by a link, `srun -o ../result` emptied an unrelated file beside the link. `-i` and `-D` went astray too.

**Cause.** Paths were joined to `$PWD` by functions that cancel `..` against the name before it.

**Fix.** They use `jobenv.Within`, which leaves `..` to the kernel. The same mistake was in two more places. The search for a task's program
cleaned the folders of `PATH`. And a script or task that was started in `link/..` got that as `$PWD`, which bash then cleaned.

**Test.** `TestAStepsPathsMeanWhatTheyMeanToTheShell`.

**Cost.** None.
