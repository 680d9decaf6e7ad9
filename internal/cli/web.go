package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/internal/frontend/web"
)

func newWebCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "web",
		Short: "Watch the site in a browser",
		Long: `Serve a live page of the clusters, the queue and the schedulers' health, until
you press Ctrl-C. It listens only on this machine, and reads the site with your
credential. The address holds a secret, so do not share it.

From a login node, forward the port with ssh -L, and open the address at home.`,
		Example: `  tutti web
  ssh -t -L 8421:127.0.0.1:8421 login1 tutti web --port 8421`,
		Args: cobra.NoArgs,
	}
	port := cmd.Flags().Uint16("port", 0, "listen on this `port` (default: any free one)")
	noBrowser := cmd.Flags().Bool("no-browser", false, "only print the address")
	asUserVerb(cmd, 0, func(ctx context.Context, v *userVerb, _ []string) error {
		ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		server, err := web.Start(v.Client, *port)
		if err != nil {
			return err
		}
		defer server.Close()
		if v.json {
			err = v.printJSON(map[string]string{"url": server.URL})
		} else {
			_, err = fmt.Fprintf(v.stdout, "The live page is at %s\nPress Ctrl-C to stop.\n", server.URL)
		}
		if err != nil {
			return err
		}
		if !*noBrowser {
			if err := server.Open(); err != nil {
				fmt.Fprintf(v.stderr, "tutti: %v\n", err)
			}
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		<-ctx.Done()
		return nil
	})
	cmd.Flag("timeout").Usage = "stop after this `duration`"
	return cmd
}
