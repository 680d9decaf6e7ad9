package slurm

import (
	"context"
	"fmt"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A selection is the options with which a command picks jobs.
type selection struct {
	scope
	jobs, users, names, accounts, stateWords, nodeLists list
	// tasksApart is set for a change that differs from task to task.
	tasksApart bool
	// piecesApart is set for one that can be made to single pieces. Targets then leaves those in pieces.
	piecesApart bool
	pieces      []*row
	// anyCase is set if the case of a name does not count.
	anyCase bool

	// The rest is set by settle.
	references map[uint64][]reference
	states     []state
	hosts      map[string]bool
	// guesses has the accounts whose names in lower case have been added.
	guesses list
}

// weighGuesses takes each of those names out again, unless the answer has only that form, and the site lacks the other.
func (s *selection) weighGuesses(ctx context.Context, c *command, has func(account string) bool) (err error) {
	for _, name := range s.guesses {
		lower, meant := strings.ToLower(name), false
		if has(lower) && !has(name) {
			if meant, err = c.LacksAccount(ctx, name); err != nil {
				return err
			}
		}
		if !meant {
			s.accounts = slices.DeleteFunc(s.accounts, func(other string) bool { return other == lower })
		}
	}
	return nil
}

// A reference is one of 7, 7_3, 7_[3-5] and 7+1, less the 7.
type reference struct {
	// indices is nil for every task.
	indices []uint32
	// piece is -1 for every piece.
	piece int
}

func (s *selection) declare(flags *pflag.FlagSet) {
	s.declareClusters(flags)
	flags.VarP(&s.users, "user", "u", "only these users' jobs")
	flags.BoolFunc("me", "only your own jobs", bare(func() { s.users = list{"me"} }))
}

func (s *selection) settle(ctx context.Context, c *command) (err error) {
	if s.users, err = c.owners(s.users); err != nil {
		return err
	}
	// Slurm reads an account's name in lower case. A site's accounts may differ only in case.
	for _, name := range s.accounts {
		if lower := strings.ToLower(name); !slices.Contains(s.accounts, lower) {
			s.accounts, s.guesses = append(s.accounts, lower), append(s.guesses, name)
		}
	}
	s.references = map[uint64][]reference{}
	for _, word := range s.jobs {
		id, ref, ok := parseReference(word)
		if !ok {
			return fmt.Errorf("Invalid job id: %.80s", word) //nolint:staticcheck // Slurm's words
		}
		s.references[id] = append(s.references[id], ref)
	}
	for id, refs := range s.references {
		s.references[id] = merged(refs)
	}
	if s.states, err = parseStates(s.stateWords); err != nil {
		return err
	}
	if s.hosts, err = hostSet(s.nodeLists); err != nil {
		return err
	}
	s.ofJobs = true
	return s.scope.settle(ctx, c)
}

// widen drops a filter of partitions that names anything but clusters. Sbatch
// takes names such as "batch" and "gpu", and a tool that lists its partition
// must find its jobs.
func (s *selection) widen(ctx context.Context, c *command) {
	foreign := func(name string) bool {
		return !slices.Contains(c.ClusterNames(), name) && !slices.Contains(c.AllClusters(ctx), name) && !c.isOffered(ctx, name)
	}
	if i := slices.IndexFunc(s.partitions, foreign); i >= 0 {
		c.say("warning", fmt.Sprintf("the partition %.80q is no cluster, so jobs of every partition are shown", s.partitions[i]))
		s.partitions = nil
	}
}

// owners returns the names under which some users' jobs are kept. A number stands for that account.
// Tools look for the jobs that they have submitted by login name, whatever name is on the credential.
func (c *command) owners(users list) (names list, _ error) {
	for _, name := range users {
		if strings.Trim(name, digits) == "" && name != c.User() {
			account, err := user.LookupId(name)
			if err != nil {
				return nil, fmt.Errorf("Invalid user: %.40s", name) //nolint:staticcheck // Slurm's words
			}
			name = account.Username
		}
		if name == "me" || name != c.User() && isLogin(name) {
			names = append(names, c.User())
		}
		if name != "me" {
			names = append(names, name)
		}
	}
	return slices.Compact(names), nil
}

func isLogin(name string) bool {
	login, err := user.Current()
	return err == nil && name == login.Username
}

func parseReference(word string) (id uint64, ref reference, ok bool) {
	word, piece, isPiece := strings.Cut(word, "+")
	word, tasks, isTask := strings.Cut(word, "_")
	id, err := jobspec.ParseID(word)
	ref.piece = -1
	if err == nil && isPiece {
		var n uint64
		n, err = strconv.ParseUint(piece, 10, 8)
		ref.piece = int(n)
	}
	if err == nil && isTask && tasks != "*" {
		if strings.HasPrefix(tasks, "[") && strings.HasSuffix(tasks, "]") {
			tasks, _, _ = strings.Cut(tasks[1:len(tasks)-1], "%")
		}
		ref.indices, err = jobspec.Indices(tasks)
	}
	return id, ref, err == nil
}

// merged joins neighbours that name tasks, so that a row is not compared with each of thousands.
func merged(refs []reference) (joined []reference) {
	for _, ref := range refs {
		if n := len(joined) - 1; n >= 0 && joined[n].piece == ref.piece && joined[n].indices != nil && ref.indices != nil {
			joined[n].indices = append(joined[n].indices, ref.indices...)
		} else {
			joined = append(joined, ref)
		}
	}
	for _, ref := range joined {
		slices.Sort(ref.indices)
	}
	return joined
}

func (ref reference) covers(r *row) bool {
	_, found := slices.BinarySearch(ref.indices, r.ArrayIndex)
	return (ref.indices == nil || found && r.ArrayId != 0) && (ref.piece < 0 || ref.piece == r.piece)
}

// parseStates also takes the states that no job is ever in here, since tools list them.
func parseStates(words list) (states []state, err error) {
	known := []state{
		pending, running, completed, failed, timedOut, cancelled, {"SUSPENDED", "S"}, completing, {"CONFIGURING", "CF"},
		{"NODE_FAIL", "NF"}, {"PREEMPTED", "PR"}, {"BOOT_FAIL", "BF"}, tooLate, {"OUT_OF_MEMORY", "OOM"}, {"STOPPED", "ST"},
		requeued, {"REQUEUE_HOLD", "RH"}, {"REQUEUE_FED", "RF"}, {"RESV_DEL_HOLD", "RD"}, {"RESIZING", "RS"},
		{"REVOKED", "RV"}, {"SIGNALING", "SI"}, {"SPECIAL_EXIT", "SE"}, {"STAGE_OUT", "SO"},
	}
	for _, word := range words {
		name := strings.ToUpper(word)
		switch i := slices.IndexFunc(known, func(s state) bool { return s.long == name || s.short == name }); {
		case i >= 0:
			states = append(states, known[i])
		case name == "ALL":
			states = append(states, known...)
		default:
			return nil, fmt.Errorf("Invalid job state specified: %.40s", word) //nolint:staticcheck // Slurm's words
		}
	}
	return states, nil
}

// wantsFinished reports whether a finished job could be in one of the states.
func (s *selection) wantsFinished() bool {
	return slices.ContainsFunc([]state{completed, failed, tooLate, timedOut, cancelled}, func(st state) bool { return slices.Contains(s.states, st) })
}

func hostSet(lists list) (map[string]bool, error) {
	if len(lists) == 0 {
		return nil, nil
	}
	if strings.Contains(lists.String(), "/") {
		return nil, fmt.Errorf("%.80q names a file; give the nodes themselves", lists.String())
	}
	names, err := hostlist.Expand(lists.String())
	set := map[string]bool{}
	for _, name := range names {
		set[name] = true
	}
	return set, err
}

// admits applies every filter but that of states, which commands read in different ways.
func (s *selection) admits(r *row) bool {
	named := s.names.admits(r.Name) || s.anyCase && slices.ContainsFunc(s.names, func(name string) bool { return strings.EqualFold(name, r.Name) })
	if r.section == "" || !s.users.admits(r.User) || !named || !s.accounts.admits(r.Account) {
		return false
	}
	if s.hosts != nil {
		names, _ := hostlist.Expand(r.hosts()) // a job without nodes has no names
		if !slices.ContainsFunc(names, func(name string) bool { return s.hosts[name] || s.hosts[r.naming().Machine(name)] }) {
			return false
		}
	}
	covers := func(ref reference) bool { return ref.covers(r) }
	return len(s.references) == 0 || slices.ContainsFunc(s.references[r.Id], covers) ||
		r.ArrayId != 0 && slices.ContainsFunc(s.references[r.ArrayId], covers)
}
