# T36-3: a short script's last bytes were cut off at its lease, with no outage

**Found by** a tester, which is a model.

**How it showed.** A model wrote 3 MB to a far service over a link of 50 kB/s, and exited at once. After 47 s the workflow was `completed`, and the service had 2.2 MB.

**Cause.** The agent waited for its porter only until the script's lease, which grows no more once the script has exited.

**Fix.** After the script's end, the porter sends its agent a byte for each second in which a tunnel works. The wait goes past the lease until 30 s after the last of those, and never past the limit.
Waiting for the limit in any case was not built: a guest that is cut off from its home would keep its host's nodes for that long, which is what leases prevent.

**Cost.** In an outage the node is kept for at least 30 s, even if the lease is shorter. Any working tunnel counts, so a piece that has two can wait until its limit for the one that is broken (T31-1).

**What is left.** An outage that outlasts both the lease and those 30 s, and bytes that take longer than the limit, which is T29-1.

**Test.** `TestAWorkingTunnelOutlastsItsCompletedScriptsLease`, in which a late listener stands for the slow link.
