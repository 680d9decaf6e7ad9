package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODES...",
		Short: "Stop giving nodes to jobs",
		Long: `Take nodes out of service until they are resumed. A busy node finishes its job
first, and 'tutti nodes' shows it as draining until then. A workflow that can no
longer start as promised negotiates again. If a job is just starting on the nodes,
the command waits for that, for up to 7 s. This is for admins.`,
		Example: `  tutti drain 'basalt[0001-0004]' --reason 'bad fans'`,
	}
	return asDrainVerb(cmd, withReason(cmd, &tuttiv1.DrainRequest{}), "Drained")
}

func newDeadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dead NODES...",
		Short: "Declare silent machines dead, which requeues their jobs at once",
		Long: `Vouch that the machines of some silent nodes run nothing, as when they are switched
off. Their jobs are requeued and may run again at once, with no wait for the node
timeout or the fence. If a machine is only cut off, its job then runs twice at the
same time. The nodes stay drained until they are resumed. Nodes that have been removed
from the site file may be named too. This is for admins.`,
		Example: `  tutti dead basalt0007 --reason 'power supply'`,
	}
	return asDrainVerb(cmd, withReason(cmd, &tuttiv1.DrainRequest{Dead: true}), "Declared dead")
}

func withReason(cmd *cobra.Command, request *tuttiv1.DrainRequest) *tuttiv1.DrainRequest {
	cmd.Flags().StringVarP(&request.Reason, "reason", "r", "", "say `why`, for everyone to see")
	return request
}

func newResumeCommand() *cobra.Command {
	return asDrainVerb(&cobra.Command{
		Use:     "resume NODES...",
		Short:   "Give drained nodes to jobs again",
		Long:    "Put drained nodes back in service. Other nodes are left as they are. This is for admins.",
		Example: `  tutti resume 'basalt[0001-0004]'`,
	}, &tuttiv1.DrainRequest{Resume: true}, "Resumed")
}

func asDrainVerb(cmd *cobra.Command, request *tuttiv1.DrainRequest, done string) *cobra.Command {
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		found, err := v.locate(ctx, args, request.Dead)
		if err == nil && request.Resume {
			err = cmp.Or(checkApart(found.lists), found.unheard)
		}
		if err != nil {
			return err
		}
		changed := []nodeList{}
		for _, list := range found.lists {
			request.Nodes = list.Nodes
			if err = v.closing(cmd.Context(), func(ctx context.Context) error { return v.Drain(ctx, list.Cluster, request) }); err != nil {
				break
			}
			changed = append(changed, list)
			if !v.json {
				fmt.Fprintf(v.stdout, "%s %s on %s\n", done, list.Nodes, list.Cluster)
			}
		}
		if v.json {
			err = errors.Join(err, v.printJSON(changed))
		}
		return errors.Join(err, found.unheard)
	})
}

// closing makes a call that is answered only once no job is starting on its nodes. That may take a while beyond --timeout, which must not bound ctx.
func (v *userVerb) closing(ctx context.Context, call func(context.Context) error) error {
	patient := *v
	if v.timeout > 0 {
		patient.timeout += core.ArmAhead + core.StartWindow
	}
	ctx, cancel := patient.timed(ctx)
	defer cancel()
	return call(ctx)
}
