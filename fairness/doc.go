// Package fairness tests that coupling neither costs nor gains anything. Each
// test plays a workload in the simulator twice, once with every piece as an
// ordinary job, and compares the two runs.
package fairness
