package step

import (
	"errors"
	"slices"
)

// In a job that is no hetjob, the parts of one step divide its nodes.

// reachOwn gives each part in the caller's own group a connection, since one carries one claim.
func (j *Job) reachOwn() (*Group, error) {
	if !j.ownReached {
		j.ownReached = true
		return j.own, nil
	}
	allocator, _, err := dialOwn()
	if err != nil {
		return nil, err
	}
	g := &Group{Environment: j.own.Environment, allocator: allocator, link: NewLink(allocator, allocator)}
	return g, g.readLayout()
}

func divided(parts []*Part) bool { return len(parts) > 1 && parts[1].endpoint == nil }

// divide gives each part the first nodes that are left: by default, as few as have CPUs for its tasks. Taking
// the least used would let two such steps each hold what the other waits for.
func divide(parts []*Part) error {
	if parts[0].Shared && parts[0].MPI != NoMPI {
		return errors.New("a piece that shares an MPI world runs one program in each step")
	}
	var taken []string
	for _, p := range parts {
		named := p.asNamed(p.Include)
		if slices.ContainsFunc(named, func(name string) bool { return slices.Contains(taken, name) }) {
			return errors.New("the programs of one step cannot share a node")
		}
		taken = append(taken, named...)
	}
	for _, p := range parts {
		p.Exclude = slices.Concat(p.Exclude, taken)
		if least, _ := p.NodeCPUs(); p.MaxNodes+len(p.Include) == 0 && (p.Tasks == 0 || p.PerNode == 0) {
			p.MaxNodes = max(1, (p.Tasks*max(1, p.CPUsPerTask)+least-1)/least)
		}
		claim, counts, err := p.ownClaim()
		if err != nil {
			return errors.Join(err, errors.New("each of its programs needs nodes of its own"))
		}
		p.Include = nil
		for _, node := range claim.Candidates[:len(counts)] {
			p.Include = append(p.Include, p.names[node])
		}
		p.MaxNodes, taken = len(counts), append(taken, p.Include...)
	}
	return nil
}
