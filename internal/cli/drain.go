package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
)

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODES...",
		Short: "Stop giving nodes to jobs",
		Long: `Take nodes out of service until they are resumed. A busy node finishes its job
first, and 'tutti nodes' shows it as draining until then. A workflow that can no
longer start as promised negotiates again. This is for admins.`,
		Example: `  tutti drain 'basalt[0001-0004]' --reason 'bad fans'`,
	}
	return asDrainVerb(cmd, false, "Drained", cmd.Flags().StringP("reason", "r", "", "say `why`, for everyone to see"))
}

func newResumeCommand() *cobra.Command {
	return asDrainVerb(&cobra.Command{
		Use:     "resume NODES...",
		Short:   "Give drained nodes to jobs again",
		Long:    "Put drained nodes back in service. Other nodes are left as they are. This is for admins.",
		Example: `  tutti resume 'basalt[0001-0004]'`,
	}, true, "Resumed", new(string))
}

func asDrainVerb(cmd *cobra.Command, resume bool, done string, reason *string) *cobra.Command {
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		lists, err := v.locate(ctx, args)
		if err != nil {
			return err
		}
		changed := []nodeList{}
		for _, list := range lists {
			if err = v.Drain(ctx, list.Cluster, &tuttiv1.DrainRequest{Nodes: list.Nodes, Reason: *reason, Resume: resume}); err != nil {
				break
			}
			if changed = append(changed, list); !v.json {
				fmt.Fprintf(v.stdout, "%s %s on %s\n", done, list.Nodes, list.Cluster)
			}
		}
		if v.json {
			return errors.Join(err, v.printJSON(changed))
		}
		return err
	})
}
