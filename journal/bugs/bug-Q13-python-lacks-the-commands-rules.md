# Q13 and A12: the Python client lacked rules that the commands have

**Found by** a model tester, and a model that read the code.

**How it showed.** `call` made a circle of dependencies, and could repeat a signal. `as_completed` gave nothing while one job was out of reach. A request of 40 MB waited out its timeout, and `wait(timeout=0)` failed for a finished job. By reading, it used another credential's saved addresses, and it sent scripts to a revoked replica.

**Cause.** Each rule lived only in the Go client.

**Fix.** A scheduler now looks for a circle itself, unless the request's proposal shows that its sender has. It runs the Go client's own search. The rest can only be a client's: Python draws a key for each change, gives each job one try in a round, checks whose addresses it reads, and shuns a replica once two others have listed it as revoked.

**What failed.** Trusting the list for coming over TLS would have been shorter. But then a thief could revoke the honest replicas, and the client would never learn better. The first fix, in 35fc292a, checked each entry's signature with 25 lines of ECDSA, since the standard library has none. Review refused cryptography that is written by hand.

**Test.** `python/tests/test_rules.py`.

**Cost.** A replica may now describe other schedulers' jobs, and list the parent's, as any user can. An `Update` of dependencies needs the schedulers on its path to answer. Unlike the commands, Python can be misled by a thief who has two replicas' credentials.
