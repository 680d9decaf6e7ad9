package jobspec

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

// A piece's options are itself and its alternatives. A combination has one option of each piece.
const (
	MaxAlternatives = 15
	MaxCombinations = 64
)

// GroupMark is in the name of each variable that describes one piece of a hetjob to all of them.
const GroupMark = "_HET_GROUP_"

// Options returns a piece and then its alternatives.
func Options(piece *tuttiv1.Piece) []*tuttiv1.Piece {
	return append([]*tuttiv1.Piece{piece}, piece.GetOr()...)
}

// EveryOption yields the options of all pieces.
func EveryOption(pieces []*tuttiv1.Piece) iter.Seq[*tuttiv1.Piece] {
	return func(yield func(*tuttiv1.Piece) bool) {
		for _, piece := range pieces {
			if !yield(piece) {
				return
			}
			for _, other := range piece.GetOr() {
				if !yield(other) {
					return
				}
			}
		}
	}
}

// HasRange reports whether an option takes more nodes if they are free.
func HasRange(option *tuttiv1.Piece) bool { return option.GetMaxNodes() > option.GetNodes() }

// HasChoice reports whether some pieces leave the scheduler anything to choose.
func HasChoice(pieces []*tuttiv1.Piece) bool {
	return slices.ContainsFunc(pieces, func(piece *tuttiv1.Piece) bool { return len(piece.GetOr()) > 0 || HasRange(piece) })
}

// ForParent reports whether a job is the parent's, and not one cluster's.
func ForParent(spec *tuttiv1.JobSpec) bool {
	return parentPlans(spec) || spec.GetForParent() || Singleton(spec) || spec.GetStageDir() != ""
}

// parentPlans reports whether a job asks for more than one cluster can plan by itself.
func parentPlans(spec *tuttiv1.JobSpec) bool {
	return len(spec.GetPieces()) != 1 || HasChoice(spec.GetPieces()) || spec.GetBook() || spec.GetReservation() != "" || spec.GetUrgent() || Remote(spec.Pieces[0])
}

// LimitOf returns the time limit of one of a job's pieces.
func LimitOf(spec *tuttiv1.JobSpec, piece *tuttiv1.Piece) float64 {
	return cmp.Or(piece.Limit, spec.Limit)
}

// WithLimit returns a copy of a spec in which every piece and alternative has one limit.
func WithLimit(spec *tuttiv1.JobSpec, limit float64) *tuttiv1.JobSpec {
	spec = proto.CloneOf(spec)
	spec.Limit = limit
	for option := range EveryOption(spec.Pieces) {
		option.Limit = 0
	}
	return spec
}

// Combinations lists those of some checked pieces, in order of preference: the first piece's
// counts most. Their pieces have no scripts and no alternatives, and are shared.
func Combinations(pieces []*tuttiv1.Piece) [][]*tuttiv1.Piece {
	combinations := [][]*tuttiv1.Piece{nil}
	for _, piece := range pieces {
		options := make([]*tuttiv1.Piece, 1+len(piece.Or))
		for n := range options {
			options[n] = optionOf(piece, int32(n))
		}
		var longer [][]*tuttiv1.Piece
		for _, before := range combinations {
			for _, option := range options {
				longer = append(longer, append(slices.Clip(before), option))
			}
		}
		combinations = longer
	}
	return combinations
}

// optionOf returns a piece's nth option as a piece by itself, without its script.
func optionOf(piece *tuttiv1.Piece, n int32) *tuttiv1.Piece {
	option := proto.CloneOf(Options(piece)[n])
	option.Or, option.Script, option.Alternative, option.Limit = nil, nil, n, cmp.Or(option.Limit, piece.Limit)
	passOnRole(option, piece)
	option.OnNodeLoss = cmp.Or(option.OnNodeLoss, piece.OnNodeLoss)
	return option
}

// Chosen returns the job that asked comes to with a combination, of which it reads only each
// piece's alternative and numbers of nodes. Its limit is the longest of its pieces'. With no
// combination it returns asked itself.
func Chosen(asked *tuttiv1.JobSpec, combination []*tuttiv1.Piece) *tuttiv1.JobSpec {
	if len(combination) == 0 {
		return asked
	}
	spec := proto.CloneOf(asked)
	spec.Pieces, spec.Limit = nil, 0
	for i, chosen := range combination {
		piece := optionOf(asked.Pieces[i], chosen.Alternative)
		piece.Nodes, piece.MaxNodes, piece.Limit = chosen.Nodes, chosen.MaxNodes, LimitOf(asked, piece)
		piece.Script = scriptOf(asked.Pieces, combination, i)
		spec.Pieces, spec.Limit = append(spec.Pieces, piece), max(spec.Limit, piece.Limit)
	}
	return spec
}

// OnlyEnv reports whether an alternative's script just changes the variables of its piece's.
func OnlyEnv(script *tuttiv1.Script) bool {
	return script != nil && proto.Size(script) == proto.Size(&tuttiv1.Script{Env: script.Env})
}

func scriptOf(pieces, combination []*tuttiv1.Piece, piece int) *tuttiv1.Script {
	script := pieces[piece].Script
	var changes []string
	for i, chosen := range combination {
		switch own := Options(pieces[i])[chosen.Alternative].Script; {
		case own == nil:
		case !OnlyEnv(own) && i == piece:
			script = own
		case !OnlyEnv(own):
		case i == piece:
			changes = append(changes, own.Env...)
		case script.GetHetjob():
			changes = append(changes, slices.DeleteFunc(slices.Clone(own.Env), ofOwnGroup)...)
		}
	}
	if len(changes) == 0 {
		return script
	}
	return changed(script, changes)
}

// changed returns a copy of a script with some variables set, and those that are only named left out.
func changed(script *tuttiv1.Script, changes []string) *tuttiv1.Script {
	script = proto.CloneOf(script)
	// removedAt has, for each name, how many entries came before its last removal.
	env, removedAt := script.Env, map[string]int{}
	for _, change := range changes {
		if strings.Contains(change, "=") {
			env = append(env, change)
		} else {
			removedAt[change] = len(env)
		}
	}
	script.Env = nil
	for i, entry := range env {
		if name, _, set := strings.Cut(entry, "="); !set || i >= removedAt[name] {
			script.Env = append(script.Env, entry)
		}
	}
	return script
}

func ofOwnGroup(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return !strings.Contains(name, GroupMark)
}

// Choices names the pieces' options, as "basalt:400-512+corvid:64|fenwick:128", or is empty
// if they leave no choice.
func Choices(pieces []*tuttiv1.Piece) string {
	if !HasChoice(pieces) {
		return ""
	}
	var all []string
	for _, piece := range pieces {
		var options []string
		for _, option := range Options(piece) {
			options = append(options, option.Cluster+":"+NodesOf(option))
		}
		all = append(all, strings.Join(options, "|"))
	}
	return strings.Join(all, "+")
}

// NodesOf writes an option's number of nodes, or its range.
func NodesOf(option *tuttiv1.Piece) string {
	text := strconv.Itoa(int(option.Nodes))
	if HasRange(option) {
		text += "-" + strconv.Itoa(int(option.MaxNodes))
	}
	return text
}

// Undecided reports whether a job waits, and may yet be given other nodes than its where says.
func Undecided(job *tuttiv1.Summary) bool {
	return job.Choices != "" && job.State == tuttiv1.State_STATE_WAITING
}

// Place is a job's choices while it is undecided, and then its where.
func Place(job *tuttiv1.Summary) string {
	if Undecided(job) {
		return job.Choices
	}
	return job.Where
}

// ClustersIn lists, once each, the clusters that a summary's where or choices names for a piece.
func ClustersIn(place string, piece int) (clusters []string) {
	for option := range strings.SplitSeq(strings.Split(place, "+")[piece], "|") {
		if cluster, _, _ := strings.Cut(option, ":"); !slices.Contains(clusters, cluster) {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// UsesByCluster splits a finished job's node-seconds by piece and cluster.
func UsesByCluster(job *tuttiv1.Summary) []*tuttiv1.ClusterUse {
	var uses []*tuttiv1.ClusterUse
	for piece, size := range Sizes(job.Where) {
		uses = append(uses, &tuttiv1.ClusterUse{Piece: int32(piece), Cluster: size.Cluster, NodeSeconds: UsedBy(job, piece)})
	}
	for _, earlier := range job.Earlier {
		if last := uses[earlier.Piece]; last.Cluster != earlier.Cluster {
			last.NodeSeconds = max(0, last.NodeSeconds-earlier.NodeSeconds)
			uses = append(uses, earlier)
		}
	}
	return uses
}
