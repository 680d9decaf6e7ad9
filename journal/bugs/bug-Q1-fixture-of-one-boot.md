# Q1: the tests passed only in the boot that wrote a fixture

**Found by** a model that ran the README's test command on a new machine.

**How it showed.** `TestADemotedReplicaIsNotWaitedFor` failed after 120 s: the scheduler "has not started: its machines have booted".

**Cause.** The test starts two replicas of the format 8 fixture, and nothing else. A replica saves the id of its boot. In that boot it carries its clock over, and in any other it needs
a time server, another scheduler or an admin to vouch for the time. Tutti was right to wait. The test was written in the fixture's own boot, and so never met that.

**Fix.** The test runs `tutti confirm-clock` first, as an admin would. What it asserts is unchanged.

**Elsewhere.** The other tests of fixtures start whole sites, whose schedulers vouch for each other, and all passed in a new boot. Those that open a fixture set the wall clocks back to its date.
Those that restore one use today's, so they were also run with the clocks 40 days ahead, past the three days for which a notice is kept. At 400 days the site's new credentials
have expired before it starts, which comes from setting only its clocks ahead.
