# A workflow that could start at once waited for an earlier quote, and lost its nodes

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1222-promised-in-the-order-of-quotes.md) that caused it.

**How it showed.** It shared a cluster, but no kind of node, with an earlier workflow whose other cluster was slow. It was promised a start behind that one, and a lower job took its nodes.

**Cause.** It waited until the earlier one had sent its holds. Those are then taken out of its quote, whatever their kind.

**Fix.** A round does not wait if every cluster has set its start aside. No other quote can show that room. The tester proposed that rule.

**Test.** `TestAStartThatItsClustersKeepWaitsForNoEarlierQuote`.
