package core

// NearDivisor gives the share of the horizon within which a narrow part has its turn, if its nodes have a prolog.
const NearDivisor = 5
