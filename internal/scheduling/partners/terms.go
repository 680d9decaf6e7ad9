package partners

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/hosting"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
)

const (
	// mostRemotes bounds the clusters that one partner has ever offered, and mostUsers the users of an offer.
	mostRemotes = 128
	mostUsers   = 100_000
	// mostClusterBytes is room for a thousand kinds of node.
	mostClusterBytes = 128 << 10
)

// takeTerms saves what a partner offers, as far as it is sound. So a workflow can be checked and queued while the partner is away.
func (p *partner) takeTerms(sent *tuttiv1.Terms) {
	if p.ended() || sent == nil {
		return
	}
	terms := &tuttiv1.Terms{NodeHours: sent.NodeHours, Priority: sent.Priority, UrgentNodeHours: sent.UrgentNodeHours, MaxLimit: min(sent.MaxLimit, units.MaxDuration.Seconds())}
	for _, amount := range []*float64{&terms.NodeHours, &terms.UrgentNodeHours, &terms.MaxLimit} {
		if !isAmount(*amount) {
			*amount = 0
		}
	}
	for _, user := range sent.Users[:min(len(sent.Users), mostUsers)] {
		if jobspec.CheckUser(user) == nil {
			terms.Users = append(terms.Users, user)
		}
	}
	was := proto.CloneOf(p.row)
	for _, cluster := range sent.Clusters[:min(len(sent.Clusters), mostRemotes)] {
		if cluster = p.vetCluster(cluster); cluster != nil && p.noteRemote(cluster) {
			terms.Clusters = append(terms.Clusters, cluster)
		}
	}
	p.row.Terms = terms
	if !proto.Equal(was, p.row) {
		p.save()
		p.linkRemotes()
	}
}

// isAmount is false for NaN.
func isAmount(x float64) bool { return x >= 0 && x <= mostNodeHours }

func (p *partner) vetCluster(sent *tuttiv1.Terms_Cluster) *tuttiv1.Terms_Cluster {
	if !site.ValidName(sent.Name) || len(sent.Kinds) > site.MaxClasses || proto.Size(sent) > mostClusterBytes {
		return nil
	}
	cluster := &tuttiv1.Terms_Cluster{Name: sent.Name, KeepsSlurm: sent.KeepsSlurm}
	for _, kind := range sent.Kinds {
		if kind.Nodes < 0 || kind.Nodes > site.MaxNodes || jobspec.CheckWords(kind.GpuType) != nil || jobspec.CheckWords(kind.Features...) != nil {
			return nil
		}
		cluster.Kinds = append(cluster.Kinds, crossing.Copy(&p.rules, kind, crossing.Conversion{}))
	}
	return cluster
}

// noteRemote gives a cluster its group, if it is new and there is room, and reports whether it has one.
func (p *partner) noteRemote(cluster *tuttiv1.Terms_Cluster) bool {
	row := p.row
	switch i := slices.IndexFunc(row.Remotes, func(r *rows.Partnership_Remote) bool { return r.Cluster.Name == cluster.Name }); {
	case i >= 0:
		row.Remotes[i].Cluster = cluster
	case len(row.Remotes) == mostRemotes:
		return false
	default:
		group := core.MaxGroups + int(row.Number-1)*mostRemotes + len(row.Remotes)
		row.Remotes = append(row.Remotes, &rows.Partnership_Remote{Group: int32(group), Cluster: cluster})
	}
	return true
}

// linkRemotes makes the links agree with the row.
func (p *partner) linkRemotes() {
	for _, saved := range p.row.Remotes {
		r := p.remotes[int(saved.Group)]
		if r == nil {
			r = &remote{partner: p, name: saved.Cluster.Name, cluster: &site.Cluster{Name: p.row.Name + "/" + saved.Cluster.Name, Group: int(saved.Group)}}
			p.remotes[r.cluster.Group], p.byName[r.cluster.Name] = r, r
			p.parent.AddRemote(r.cluster)
		}
		r.cluster.SetOffered(saved.Cluster)
	}
}

// Cluster returns a partner's cluster that has been offered at some time, or nil.
func (d *Desk) Cluster(name string) *site.Cluster {
	if r := d.byName[name]; r != nil {
		return r.cluster
	}
	return nil
}

// Check refuses a checked spec that its partners would not run, as far as their terms say.
func (d *Desk) Check(spec *tuttiv1.JobSpec) error {
	if !jobspec.Crosses(spec.Pieces) {
		return nil
	}
	err := notYet(d.rules.Barred(spec))
	for i, piece := range spec.Pieces {
		for _, option := range jobspec.Options(piece) {
			if !jobspec.Remote(option) {
				continue
			}
			trouble := cmp.Or(d.checkOption(spec, option), notYet(d.barred(piece, option)))
			if trouble == nil && jobspec.SharesAcross(piece, option) {
				trouble = errors.New("an alternative on a partner's cluster needs a script of its own, since the piece's may have this site's secrets in its variables")
			}
			if err == nil && trouble != nil {
				err = fmt.Errorf("%s: %w", jobspec.PieceLabel(spec.Pieces, i), trouble)
			}
		}
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return nil
}

// barred names a key of a remote option that cannot cross, or returns "".
func (d *Desk) barred(piece, option *tuttiv1.Piece) string {
	if cluster := d.Cluster(option.Cluster); piece.World && cluster != nil && cluster.Slurm != nil {
		return "world"
	}
	return cmp.Or(d.rules.Barred(option.Script), d.rules.Barred(option), d.rules.Barred(cmp.Or(option.Script, piece.Script)))
}

func notYet(field string) error {
	if field == "" {
		return nil
	}
	return errors.New(field + " does not work on a partner's cluster yet")
}

func (d *Desk) checkOption(spec *tuttiv1.JobSpec, option *tuttiv1.Piece) error {
	name, cluster, _ := strings.Cut(option.Cluster, "/")
	p := d.named(name)
	switch {
	case p == nil:
		return fmt.Errorf("unknown cluster %.80q: this site has no partner %.80q%s", option.Cluster, name, suggest.Hint(name, d.names()))
	case p.ended():
		return fmt.Errorf("the partnership with %s has ended", name)
	case p.row.Terms == nil:
		return fmt.Errorf("%s has yet to say what it offers: `tutti partner list` shows whether it is connected", name)
	}
	var offered []string
	for _, c := range p.row.Terms.Clusters {
		offered = append(offered, c.Name)
	}
	switch r := d.byName[option.Cluster]; {
	case !slices.Contains(offered, cluster):
		return fmt.Errorf("%s does not offer this site a cluster %.80q%s", name, cluster, suggest.Hint(cluster, offered))
	case !slices.Contains(p.row.Terms.Users, spec.User):
		return fmt.Errorf("the admin of %s has given %s no account there", name, spec.User)
	case spec.Urgent && p.row.Terms.UrgentNodeHours == 0:
		return fmt.Errorf("the admin of %s has granted this site no urgent node-hours", name)
	case r.cluster.Slurm == nil:
		return cmp.Or(jobspec.Fits(r.cluster, option), jobspec.CheckSized(r.cluster, option, slices.ContainsFunc(spec.Pieces, func(p *tuttiv1.Piece) bool { return p.Script != nil })))
	case spec.Preemptible:
		return jobspec.NotPreemptible(r.cluster)
	case len(spec.Pieces) == 1:
		return jobspec.OnlyWorkflows(r.cluster)
	}
	return nil
}

func (d *Desk) names() (names []string) {
	for _, p := range d.partners {
		names = append(names, p.row.Name)
	}
	return names
}

// CheckLimit refuses a new limit for a part, if a partner's terms say that it could then never run.
func (d *Desk) CheckLimit(group int, part *wire.Part, limit float64) error {
	r, longer := d.remotes[group], &wire.Part{Pieces: part.Pieces, Grace: part.Grace, Limit: int64(core.DurationOf(limit))}
	switch terms := r.row.Terms; {
	case longer.Limit <= part.Limit || len(terms.GetClusters()) == 0:
	case limit > terms.MaxLimit:
		return connect.Errorf(connect.CodeInvalidArgument, "%s allows a time limit of at most %s", r.row.Name, units.FormatDuration(core.DurationOf(terms.MaxLimit)))
	case hosting.NodeHours(longer) > terms.NodeHours:
		return connect.Errorf(connect.CodeFailedPrecondition, "it would count for %.6g node-hours at %s, where your site's quota is %.6g", hosting.NodeHours(longer), r.row.Name, terms.NodeHours)
	}
	return nil
}
