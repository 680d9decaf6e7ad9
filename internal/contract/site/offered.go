package site

import "tutti/api/tuttiv1"

// SetOffered has a cluster stand for a partner's, of which only the kinds of node are known.
func (c *Cluster) SetOffered(offered *tuttiv1.Terms_Cluster) {
	c.Classes, c.Slurm = nil, nil
	if offered.KeepsSlurm {
		c.Slurm = &Slurm{}
	}
	for _, kind := range offered.Kinds {
		class := Need(kind)
		class.Count = int(kind.Nodes)
		c.Classes = append(c.Classes, class)
	}
}
