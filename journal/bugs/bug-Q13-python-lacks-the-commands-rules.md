# Q13 and A12: the Python client lacked rules that the commands have

**Found by** a model tester, and a model that read the code.

**How it showed.** `call` made a circle of dependencies, and could repeat a signal. `as_completed` gave nothing while one job was out of reach. A request of 40 MB waited out its timeout, and `wait(timeout=0)` failed for a finished job. By reading, it used another credential's saved addresses, and it sent scripts to a revoked replica.

**Cause.** Each rule lived only in the Go client.

**Fix.** A scheduler now looks for a circle itself, unless the request's proposal shows that its sender has. It runs the Go client's own search. The rest can only be a client's: Python draws a key for each change, gives each job one try in a round, checks whose addresses it reads, and keeps the signed list of revoked replicas in the commands' file.

**What failed.** Trusting the list for coming over TLS would have been shorter. But then a thief could revoke the honest replicas, and the client would never learn better.

**Test.** `python/tests/test_rules.py`.

**Cost.** A replica may now list and describe other schedulers' jobs, as any user can. An `Update` of dependencies needs the schedulers on its path to answer. The package has 25 lines that check an ECDSA signature, since the standard library has none and the package has no dependencies.
