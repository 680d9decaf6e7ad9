package core

// BeginHorizons is how many horizons before it must take its nodes a workflow with a begin time may be promised.
// That is more than one, because such a workflow is asking for notice.
const BeginHorizons = 3

// NearDivisor gives the share of the horizon within which a narrow part has its turn, if its nodes have a prolog.
const NearDivisor = 5
