package core

// A Measurer has figures for monitoring. It works them out only when it is asked,
// between two batches, and changes nothing.
type Measurer interface {
	Measure(gauge Gauge)
}

// A Gauge takes one figure, with its label's value if it has one. The names are
// those of docs/monitoring.md, without their prefix.
type Gauge func(name string, value float64, label ...string)

// Flag is Gauge for a figure that is yes or no.
func (g Gauge) Flag(name string, set bool, label ...string) {
	if set {
		g(name, 1, label...)
	} else {
		g(name, 0, label...)
	}
}
