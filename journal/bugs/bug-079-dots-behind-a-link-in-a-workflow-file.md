# A workflow file's `..` named the wrong file behind a symbolic link

**Found by** a tester, which is a model, on real processes.

**How it showed.** From `~/run`, a link to `/scratch/project/run`, the file's `script = "../bin/air.sh"` ran `~/bin/air.sh`, in the wrong folder too.

**Cause.** `filepath.Abs`, `Dir` and `Join` take `..` out as text, and the working folder comes from `$PWD`, which keeps links. The kernel follows the link first.
`--dir`, `$TUTTI_DIR` and `slurm-links` had the same mistake.

**Fix.** `textfile.Abs` asks the file system where the part up to the last `..` leads. It keeps the plain name if that is the same folder, because nodes may know only that
name, and so that a key's job has the folder that it had before. If the folder is not there, the `..` stays for whoever opens it.

**Test.** `TestPathsBehindALinkMeanWhatTheyDoToTheShell`.

**Cost.** Two `stat` calls for a path with `..`.
