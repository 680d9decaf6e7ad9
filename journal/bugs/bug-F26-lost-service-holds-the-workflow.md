# F26: a lost service held a workflow whose work was done

**Found by** a model tester.

**How it showed.** A service with `on_node_loss` lost its machine, and the model ended within the node timeout. The workflow was held for a person.

**Cause.** The service had been told to stop by then, and a run that was over could outlive no loss of its script's node.

**Fix.** A service that has been dismissed can do without any node that it could have done without before.

**Test.** `TestAWorkflowCompletesBeforeItsLostServiceIsReplaced`.
