# E29: an urgent account paid nothing for its victim's nodes at another site

**Found by** a review of the journal and the manual, by a model.

**Cause.** Each cluster charged for its own nodes, and the payer's name does not cross between sites.

**Fix.** A task counts the nodes for which no other cluster can charge, and the cluster that preempts it charges for them. A host takes a home's word for at most as many as its own cluster has.

**Test.** `TestAnUrgentAccountPaysForItsVictimsNodesAtAnotherSite`.
