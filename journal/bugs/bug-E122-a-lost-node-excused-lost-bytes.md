# E122: a service that had outlived a node was excused its lost bytes

**Found by** a model that read the change which caused it. A model tester then showed it.

**How it showed.** A workflow completed, and its dependent ran, though its service never had the model's result.

**Cause.** A reader that has been started again is let off, since its owner has accepted a loss of its state. The test for that counted any change to the piece, and a lost node is one.

**Fix.** The run's status says whether its script has been started again, and only that counts.

**Test.** `TestAWorkflowSaysThatLastBytesMayBeMissing`, with a reader that has outlived a node.
