# Q8: a laptop's variables went to clusters behind ssh

**Found by** a model tester.

**How it showed.** A script that Python submitted for a cluster behind ssh had every variable of the program, tokens included. `tutti submit` did the same if its credential was older than the cluster.

**Cause.** Only clients knew the rule. Python took a name with no slash for a near cluster, and the Go client took an unknown name for one. The site accepted whatever came.

**Fix.** The site places Python's scripts, as for [Q7](bug-Q7-python-piece-runs-in-the-home-folder.md). The commands ask the site about a name that they do not know. The site refuses a far script that has a group or resource limits, since every client sends those along with its variables.

**What failed.** The report blamed the file of saved addresses, which leaves out whether a cluster is behind ssh. That file never adds a cluster, so mending it would have changed nothing.

**Test.** `TestAFarScriptThatWasPlacedAsANearOneIsRefused`, and on real Slurm and ssh `TestBridgeOverSSHGetsNoVariablesFromAnOlderCredential`.

**Cost.** A bare call of the API can no longer name a `gid` or `limits` for a far script. A command whose credential is older than a cluster makes one more call.
