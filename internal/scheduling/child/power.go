package child

import "tutti/internal/scheduling/fleet"

// WithPowerSwitch has machines that are given up switched off, if the cluster has a program for that. It comes before Start.
func (c *Child) WithPowerSwitch(off fleet.PowerSwitch) *Child {
	c.fleet.UsePowerSwitch(off)
	return c
}
