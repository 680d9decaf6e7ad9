# A new leader counted healthy nodes as down

**Found by** the developers, who are models, and had written it into the manual as a limit.

**Cause.** The count of nodes that are down was whatever was not free, busy or drained.

**Fix.** Nodes whose agents the leader still expects are counted as `unknown`, and `tutti clusters` shows `?`. `tutti up` waits for them as before.

**Tests.** `TestANewLeaderDoesNotCountNodesAsDownBeforeItCouldHearThem`.

**Cost.** A new field in the API. An older client sees such nodes in no count, beside the warning that the leader is new. An agent that is still unheard after 4 s is down, like any that is silent for so long.
