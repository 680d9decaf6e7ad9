package trace

import "tutti/internal/contract/site"

// aimed returns the lines that one stands for. Where there are facilities, a fault of "parent" is one of
// each facility's parent, and a facility's agent is that of one of its clusters.
func (l *Line) aimed(s *site.Site) (lines []*Line) {
	if l.Fault == "" || len(s.Facilities) == 0 {
		return []*Line{l}
	}
	if f := s.Facility(l.Target); f != nil && l.Who == OneAgent {
		l.Target = f.Clusters[uint(l.At)%uint(len(f.Clusters))].Name
	}
	if l.Target != Parent {
		return []*Line{l}
	}
	for _, f := range s.Facilities {
		own := *l
		own.Target = f.Name
		if l.Who == WholeCluster {
			own.Who = AllReplicas
		}
		lines = append(lines, &own)
	}
	return lines
}
