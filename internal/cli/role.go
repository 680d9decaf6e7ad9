package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/server/daemon"
	"tutti/internal/text/suggest"
)

// A role lists the processes of one kind in a group.
type role func(s *site.Site, group int) []core.Addr

// runAsRole makes cmd run the process that its two arguments name, in the foreground.
func runAsRole(cmd *cobra.Command, members role, config *daemon.Config) {
	flags := addFolderFlags(cmd, "the folder's own")
	cmd.Flags().StringVar(&config.WitnessDir, "witness", "", "record every promise, hold and run in this `folder`, for a benchmark")
	cmd.Flags().BoolVar(&config.LogStderr, "log-stderr", false, "log to standard error, and not to the process's folder")
	cmd.Flags().BoolVar(&config.LogJSON, "log-json", false, "log JSON objects, and not key=value lines")
	hooks := cmd.Flags().Bool("test-hooks", false, "take faults to inject from standard input")
	cmd.Flag("test-hooks").Hidden = true
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		daemon.Tune(cmd.Name() == "agent")
		if config.Folder, config.Site, config.SiteText, err = flags.read(); err != nil {
			return err
		}
		if err := config.Folder.Number(config.Site); err != nil {
			return err
		}
		if config.Addr, err = findMember(config.Site, cmd.Name(), members, args[0], args[1]); err != nil {
			return badInput(err)
		}
		if config.Addr.Agent != 0 {
			config.SiteText = nil
		}
		if *hooks {
			config.Hooks = struct {
				io.Reader
				io.Writer
			}{cmd.InOrStdin(), cmd.OutOrStdout()}
		}
		run := daemon.Run
		if through := cmd.Flags().Lookup("through"); through != nil && through.Changed {
			last, err := findMember(config.Site, cmd.Name(), members, args[0], through.Value.String())
			if err != nil || last.Agent < config.Addr.Agent {
				return badInput(cmp.Or(err, fmt.Errorf("--through must be at least %d", config.Addr.Agent)))
			}
			run = func(ctx context.Context, config daemon.Config) error { return daemon.RunMany(ctx, config, last.Agent) }
		} else if config.Addr.Agent != 0 {
			config.Site = config.Site.ForAgent(config.Addr.Peer)
		}
		daemon.Pace(config.Site, config.Addr)
		// Reading the file of a large site leaves more garbage than an agent will ever need. The
		// parser is kept in a pool, so it outlasts one collection.
		runtime.GC()
		debug.FreeOSMemory()
		if config.Addr.Agent != 0 {
			daemon.ShedCode()
		}
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return run(ctx, *config)
	}
}

func findMember(s *site.Site, kind string, members role, name, number string) (core.Addr, error) {
	names := append([]string{site.ParentName}, s.ClusterNames()...)
	group := slices.Index(names, name)
	if group < 0 {
		return core.Addr{}, fmt.Errorf("%s has no scheduler %q%s", s.Name, name, suggest.Hint(name, names))
	}
	addrs := members(s, group)
	n, err := strconv.Atoi(number)
	if err != nil || n < 1 || n > len(addrs) {
		return core.Addr{}, fmt.Errorf("%s has no %s %q: it has %d, numbered from 1", name, kind, number, len(addrs))
	}
	return addrs[n-1], nil
}
