package sbatch

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/suggest"
)

// isAbroad matches a partner's cluster, to which a job goes only if it is named.
func isAbroad(cluster string) bool { return jobspec.Remote(&tuttiv1.Piece{Cluster: cluster}) }

// describeAbroad goes by what the partner last offered.
func describeAbroad(ctx context.Context, c *client.Client, name string) (Cluster, error) {
	partners, err := c.Partners(ctx, &tuttiv1.PartnersRequest{})
	if err != nil {
		return Cluster{}, err
	}
	var names []string
	for _, p := range partners {
		for _, offered := range p.Terms.GetClusters() {
			if names = append(names, p.Name+"/"+offered.Name); names[len(names)-1] == name {
				cluster := Cluster{&site.Cluster{Name: name}, core.DurationOf(p.Terms.MaxLimit)}
				cluster.SetOffered(offered)
				return cluster, nil
			}
		}
	}
	return Cluster{}, fmt.Errorf("no partner offers this site a cluster %.80q%s", name, suggest.Hint(name, names))
}

// placeAbroad takes all that is of this machine out of the scripts that go to partners, or through ssh. Each has been given exported.
func (r *reader) placeAbroad(pieces []*tuttiv1.Piece, whole part, exported []string) {
	for _, piece := range pieces {
		jobspec.CopyScriptBetween(piece, r.Site.IsFar)
	}
	for option := range jobspec.EveryOption(pieces) {
		script := option.Script
		if script == nil || jobspec.OnlyEnv(script) || !r.Site.IsFar(option) {
			continue
		} else if script.Hetjob {
			r.fail("", "a hetjob's one script cannot reach the nodes of %s, which is a partner's or is reached through ssh: give each piece its own, in a workflow file", option.Cluster)
		}
		own := slices.DeleteFunc(slices.Clone(script.Env), func(entry string) bool { return slices.Contains(exported, entry) })
		script.Env = slices.Concat(r.named(whole["export"]), own, []string{"SLURM_SUBMIT_DIR=$PWD"})
		script.Gid, script.Limits = nil, nil
		if script.Dir == jobenv.Within(r.Dir, whole["chdir"].value) {
			script.Dir = whole["chdir"].value
		}
	}
}

// named returns the variables that --export names. A value from here is not expanded again there.
func (r *reader) named(export setting) (env []string) {
	for _, item := range SplitExport(export.value) {
		switch value := jobenv.Value(jobenv.Inheritable(r.Env), item); {
		case strings.EqualFold(item, "ALL"):
			r.warn(export.at, "a partner's cluster, or one that is reached through ssh, gets only the variables that --export names")
		case strings.Contains(item, "="):
			env = append(env, item)
		case value != "":
			env = append(env, item+"="+strings.ReplaceAll(value, "$", "$$"))
		}
	}
	return env
}
