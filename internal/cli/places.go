package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
	"tutti/internal/text/term"
)

// A placeView is one piece, as a script is told of it.
type placeView struct {
	Piece   int32  `json:"piece"`
	Name    string `json:"name,omitempty"`
	Nodes   string `json:"nodes"`
	Lead    string `json:"lead"`
	Port    int32  `json:"port"`
	Version uint32 `json:"version"`
	Awaits  string `json:"awaits,omitempty"`
}

// placeFields are the values of --print, but for the version.
var placeFields = map[string]func(placeView) string{
	"nodes": func(p placeView) string { return p.Nodes },
	"lead":  func(p placeView) string { return p.Lead },
	"port":  func(p placeView) string { return strconv.Itoa(int(p.Port)) },
}

func newPiecesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pieces [PIECE]", GroupID: jobsGroup, Args: cobra.MaximumNArgs(1)}
	cmd.Short = "Within a script, say where the job's pieces are now, or wait for a change"
	cmd.Long = `Within a job's script, print the present nodes, lead and port of every piece, or of one.
They change when a piece outlives a node or is restarted, and its version then rises.`
	cmd.Example = `  tutti pieces
  lead=$(tutti pieces ocean --whole --print lead)
  version=$(tutti pieces --after "$version" --print version)`
	whole := cmd.Flags().Bool("whole", false, "first wait until no lost node or script is still to come back")
	after := cmd.Flags().Int64("after", -1, "first wait until the sum of the versions is above this `number`")
	field := cmd.Flags().String("print", "", "print only this `field`: nodes, lead, port or the sum of each version")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.Flags().Lookup("after").DefValue = "0" // That keeps it out of the help.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *field != "" && *field != "version" && placeFields[*field] == nil {
			return badInput(fmt.Errorf("--print takes %s or version, not %.40q", strings.Join(slices.Sorted(maps.Keys(placeFields)), ", "), *field))
		}
		var places []placeView
		var unknown error
		err := step.Watch(cmd.Context(), func(layout *wire.Layout) (waits bool) {
			places, unknown = placesIn(layout, args)
			short := slices.ContainsFunc(places, func(p placeView) bool { return p.Awaits != "" })
			return unknown == nil && (places == nil || *whole && short || versionOf(places) <= *after)
		})
		if err = cmp.Or(err, badInput(unknown)); err != nil {
			return err
		}
		return printPlaces(&userVerb{stdout: cmd.OutOrStdout(), json: *asJSON}, places, *field)
	}
	return cmd
}

// placesIn returns the piece that args name, or else all. It returns nil until there is word of each.
func placesIn(layout *wire.Layout, args []string) (places []placeView, err error) {
	task := layout.Order.Task
	pieces := make([]*tuttiv1.Piece, max(1, len(task.Sizes)))
	for i := range pieces {
		pieces[i] = &tuttiv1.Piece{}
		if i < len(task.Names) {
			pieces[i].Name = task.Names[i]
		}
	}
	only, wanted := -1, len(pieces)
	if len(args) > 0 {
		if only, err = jobspec.FindPiece(pieces, args[0]); err != nil {
			return nil, err
		}
		wanted = 1
	}
	for _, p := range layout.Places {
		if only < 0 || int(p.Piece) == only {
			places = append(places, placeView{p.Piece, pieces[p.Piece].Name, p.Nodes, p.Lead, p.Port, p.Version, p.Awaits})
		}
	}
	if len(places) < wanted {
		return nil, nil
	}
	return places, nil
}

func versionOf(places []placeView) (sum int64) {
	for _, p := range places {
		sum += int64(p.Version)
	}
	return sum
}

func printPlaces(v *userVerb, places []placeView, field string) error {
	switch {
	case v.json:
		return v.printJSON(places)
	case field == "version":
		fmt.Fprintln(v.stdout, versionOf(places))
	case field != "":
		for _, p := range places {
			fmt.Fprintln(v.stdout, placeFields[field](p))
		}
	default:
		table := term.NewTable(6, len(places)+1)
		table.Add("PIECE", "NODES", "LEAD", "PORT", "VERSION", "WAITS FOR")
		for _, p := range places {
			table.Add(cmp.Or(p.Name, fmt.Sprint(p.Piece)), p.Nodes, p.Lead, fmt.Sprint(p.Port), fmt.Sprint(p.Version), p.Awaits)
		}
		return table.Print(v.stdout)
	}
	return nil
}

func newRestartPieceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart-piece ID+PIECE...",
		Short: "Start one piece's script again, while the others run on",
		Long: `Stop all that one piece of a running job runs, as a cancel would, and then start
its script again on the same nodes. Its time limit runs on from the first start.
An ordinary job's only piece is ID+0.`,
		Example: "  tutti restart-piece 18000+ocean",
	}
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if !namesPieces(args) {
			return badInput(errors.New("give a piece, as in: tutti restart-piece 18000+1"))
		}
		return v.callPieces(ctx, args, "restarting", func(ctx context.Context, id uint64, piece int) (*tuttiv1.Summary, error) {
			return v.Signal(ctx, &tuttiv1.SignalRequest{Id: id, Signal: &tuttiv1.Signal{Restart: true}, Piece: new(int32(piece))})
		})
	})
}
