// Package scenarios plays, in the simulator, failures that users of other
// schedulers have reported, and those that Tutti claims to ride out. Every test
// ends with an audit of the five promises. The package holds only tests.
package scenarios
