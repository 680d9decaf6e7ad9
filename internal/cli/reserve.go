package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

type reservationJSON struct {
	Name    string                      `json:"name"`
	User    string                      `json:"user"`
	Account string                      `json:"account"`
	Pieces  []trace.Piece               `json:"pieces"`
	Every   float64                     `json:"every,omitempty"`
	Times   uint32                      `json:"times,omitempty"`
	Jobs    int32                       `json:"jobs"`
	Slots   []*tuttiv1.Reservation_Slot `json:"slots"`
}

func newReserveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reserve",
		Short: "Add, list or remove times in which nodes are kept for an account",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	list := &cobra.Command{Use: "list [NAME]", Short: "List the reservations' next slots, and what any lacks", Args: cobra.MaximumNArgs(1)}
	remove := &cobra.Command{Use: "remove NAME", Short: "Remove a reservation that has no unfinished jobs", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(newAddReservationCommand(),
		asAdminVerb(list, func(ctx context.Context, v *userVerb, args []string) error {
			return v.reserve(ctx, &tuttiv1.ReserveRequest{}, args)
		}),
		asAdminVerb(remove, func(ctx context.Context, v *userVerb, args []string) error {
			if _, err := v.Reserve(ctx, &tuttiv1.ReserveRequest{Change: &tuttiv1.ReserveRequest_Remove{Remove: args[0]}}); err != nil {
				return err
			} else if v.json {
				return v.printJSON(map[string]string{"removed": args[0]})
			}
			fmt.Fprintln(v.stdout, "Removed", args[0])
			return nil
		}))
	return cmd
}

func newAddReservationCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --piece PIECE... --begin TIME --for DURATION [--every PERIOD [--times N]]",
		Short: "Reserve nodes on one or more clusters, all or none",
		Long: `Keep nodes for your account's jobs, which name the reservation with --reservation.
Preemptible jobs use them until those come. The account needs booking_node_hours, and
its fair share pays for the nodes that stand idle.`,
		Example: `  tutti reserve add night --piece basalt:64 --piece corvid:8,gpus=4 --begin 22:00 --for 8h --every 1d`,
		Args:    cobra.ExactArgs(1),
	}
	var length, period time.Duration
	r, flags := &tuttiv1.Reservation{}, cmd.Flags()
	pieces := flags.StringArray("piece", nil, "some `nodes`, as corvid:64[,gpus=4]...; may be repeated")
	flags.Var(typedFlag[float64]{&r.Begin, jobfile.ParseBegin, nil}, "begin", "the `time` of its first slot: now, +2h, 18:30 or \"2027-03-01 18:30\"")
	flags.Var(durationFlag(&length), "for", "each slot's `duration`")
	flags.Var(durationFlag(&period), "every", "repeat at this `period`; whole days keep your time of day when clocks change")
	flags.Uint32Var(&r.Times, "times", 0, "the `count` of slots (default: no end)")
	flags.StringVarP(&r.Account, "account", "A", "", "the `account` whose jobs may use it")
	flags.StringVar(&r.User, "user", "", "reserve as this `user` (admins only)")
	for _, name := range []string{"piece", "begin", "for"} {
		_ = cmd.MarkFlagRequired(name) // It fails only for a flag that does not exist.
	}
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		for _, text := range *pieces {
			piece, err := jobfile.ParsePiece(text)
			if err != nil {
				return badInput(fmt.Errorf("--piece %.80s: %w", text, err))
			}
			r.Pieces = append(r.Pieces, piece)
		}
		r.Name, r.Length, r.Period = args[0], length.Seconds(), period.Seconds()
		jobspec.KeepTimeOfDay(r, time.Local)
		return v.reserve(ctx, &tuttiv1.ReserveRequest{Change: &tuttiv1.ReserveRequest_Add{Add: r}}, args)
	})
}

// reserve sends a request, and prints the named reservation or, with no name, all.
func (v *userVerb) reserve(ctx context.Context, request *tuttiv1.ReserveRequest, name []string) error {
	all, err := v.Reserve(ctx, request)
	all = slices.DeleteFunc(all, func(r *tuttiv1.Reservation) bool { return len(name) > 0 && r.Name != name[0] })
	switch {
	case err != nil:
		return err
	case len(all) < len(name):
		return badInput(fmt.Errorf("there is no reservation %.80q", name[0]))
	case v.json:
		return v.printJSON(eachAsJSON(all, func(r *tuttiv1.Reservation) reservationJSON {
			return reservationJSON{r.Name, r.User, r.Account, eachAsJSON(r.Pieces, trace.PieceOf), r.Period, r.Times, r.Jobs, r.Slots}
		}))
	}
	table := term.NewTable(8, 0)
	table.Add("NAME", "ACCOUNT", "NODES", "JOBS", "EVERY", "FROM", "UNTIL", "LACKS")
	for _, r := range all {
		row := []string{r.Name, r.Account, jobspec.Where(&tuttiv1.JobSpec{Pieces: r.Pieces}), fmt.Sprint(r.Jobs), "-"}
		if r.Period != 0 {
			row[4] = showDuration(r.Period)
		}
		for i, slot := range r.Slots {
			if i == 0 || len(name) > 0 || slot.Lack != "" {
				table.Add(append(row, showTime(slot.Begin), showTime(slot.End), cmp.Or(slot.Lack, "-"))...)
			}
		}
	}
	return table.Print(v.stdout)
}
