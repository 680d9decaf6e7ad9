package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

type windowJSON struct {
	Name string `json:"name"`
	nodeList
	From        float64  `json:"from"`
	Until       float64  `json:"until"`
	Reason      string   `json:"reason,omitempty"`
	Overlapping []uint64 `json:"overlapping,omitempty"`
}

func newMaintenanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintenance",
		Short: "Book, list or remove times in which nodes take no jobs",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newBookWindowCommand(), newListWindowsCommand(), newRemoveWindowCommand())
	return cmd
}

func newBookWindowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME (--nodes NODES | --cluster CLUSTERS) --from TIME (--until TIME | --for DURATION)",
		Short: "Book a maintenance window",
		Long: `Book a window in which no job may use some nodes, or whole clusters. Jobs whose
limits end in time still use the nodes until then. A workflow that can no longer
start as promised negotiates again. Running jobs whose limits reach into the window
are listed, and left running. This is for admins.`,
		Example: `  tutti maintenance add rack7 --nodes 'basalt[0193-0224]' --from '2027-03-01 08:00' --for 4h
  tutti maintenance add power --cluster basalt,corvid --from +2d --until +3d --reason 'new switchgear'`,
		Args: cobra.ExactArgs(1),
	}
	var w windowJSON
	var length time.Duration
	flags := cmd.Flags()
	nodes := flags.StringArrayP("nodes", "w", nil, "the `nodes`, as a host list")
	clusters := flags.StringSliceP("cluster", "M", nil, "all the nodes of these `clusters`")
	flags.Var(typedFlag[float64]{&w.From, jobfile.ParseBegin, nil}, "from", "the `time` at which it begins: now, +2h, 18:30 or \"2027-03-01 18:30\"")
	flags.Var(typedFlag[float64]{&w.Until, jobfile.ParseBegin, nil}, "until", "the `time` at which it ends")
	flags.Var(durationFlag(&length), "for", "its `duration`")
	flags.StringVarP(&w.Reason, "reason", "r", "", "say `why`, for everyone to see")
	_ = cmd.MarkFlagRequired("from") // It fails only for a flag that does not exist.
	for _, either := range [][]string{{"nodes", "cluster"}, {"until", "for"}} {
		cmd.MarkFlagsOneRequired(either...)
		cmd.MarkFlagsMutuallyExclusive(either...)
	}
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) (err error) {
		w.Name, w.Until = args[0], cmp.Or(w.Until, w.From+length.Seconds())
		found := location{lists: eachAsJSON(*clusters, func(cluster string) nodeList { return nodeList{Cluster: cluster} })}
		if len(found.lists) == 0 {
			if found, err = v.locate(ctx, *nodes, false); err != nil {
				return err
			}
		}
		windows := eachAsJSON(found.lists, func(list nodeList) windowJSON { w.nodeList = list; return w })
		return errors.Join(v.maintain(cmd.Context(), windows, false, "Booked"), found.unheard)
	})
}

func newListWindowsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the maintenance windows that have not ended", Args: cobra.NoArgs}
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "only on these `clusters`")
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, _ []string) error {
		windows, err := v.windows(ctx, *clusters, "")
		if v.json {
			return errors.Join(err, v.printJSON(orEmpty(windows)))
		}
		table := term.NewTable(6, len(windows)+1)
		table.Add("NAME", "CLUSTER", "FROM", "UNTIL", "REASON", "NODES")
		for _, w := range windows {
			table.Add(w.Name, w.Cluster, showTime(w.From), showTime(w.Until), cmp.Or(w.Reason, "-"), cmp.Or(w.Nodes, "all"))
		}
		return errors.Join(err, table.Print(v.stdout))
	})
}

func newRemoveWindowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a maintenance window, or end it early", Args: cobra.ExactArgs(1)}
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "only on these `clusters`")
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		windows, err := v.windows(ctx, *clusters, args[0])
		if err != nil {
			return err
		}
		if len(windows) == 0 || args[0] == "" {
			return badInput(fmt.Errorf("there is no maintenance window %.80q", args[0]))
		}
		err = v.maintain(ctx, windows, true, "Removed")
		return err
	})
}

// windows returns the windows that have a name or, if that is empty, all of them.
func (v *userVerb) windows(ctx context.Context, clusters []string, name string) ([]windowJSON, error) {
	return client.Each(ctx, v.Client, clusters, func(ctx context.Context, cluster string) (windows []windowJSON, _ error) {
		nodes, err := v.Nodes(ctx, cluster)
		for _, w := range nodes.GetWindows() {
			if name == "" || name == w.Name {
				windows = append(windows, windowJSON{w.Name, nodeList{cluster, w.Nodes}, w.From, w.Until, w.Reason, nil})
			}
		}
		return windows, err
	})
}

// maintain books or removes windows until one fails, and prints those that it did.
func (v *userVerb) maintain(ctx context.Context, windows []windowJSON, remove bool, done string) (err error) {
	changed := []windowJSON{}
	for _, w := range windows {
		window := &tuttiv1.Window{Name: w.Name, Nodes: w.Nodes, From: w.From, Until: w.Until, Reason: w.Reason}
		err = v.closing(ctx, func(ctx context.Context) (err error) {
			w.Overlapping, err = v.Maintain(ctx, w.Cluster, &tuttiv1.MaintainRequest{Window: window, Remove: remove})
			return err
		})
		if err != nil {
			break
		}
		changed = append(changed, w)
		if v.json {
			continue
		}
		fmt.Fprintf(v.stdout, "%s %s on %s, from %s for %s\n", done, term.Escape(w.Name), cmp.Or(w.Nodes, "all of "+w.Cluster),
			showTime(w.From), units.FormatDuration(core.DurationOf(w.Until-w.From).Round(time.Second)))
		if len(w.Overlapping) > 0 {
			fmt.Fprintf(v.stdout, "%s may run into it, unless cancelled: %s\n",
				units.Count(len(w.Overlapping), "job"), strings.Trim(fmt.Sprint(w.Overlapping), "[]"))
		}
	}
	if v.json {
		err = errors.Join(err, v.printJSON(changed))
	}
	return err
}
