package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newConfirmClockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-clock",
		Short: "Say that this machine's clock is right",
		Long: `After a boot, a site starts no job until something vouches for its clocks. A time
server does, and "tutti up", and after an outage of under a day so do most schedulers'
clocks if they agree. If calls are refused all the same, check "date" and run this on
most of one scheduler's machines. It counts until the next boot.`,
		Args: cobra.NoArgs,
	}
	flags := addDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := flags.folder()
		if err != nil {
			return err
		}
		if _, err := dir.Processes(); err != nil && !dir.Claimed() {
			return err
		}
		if err := dir.ConfirmClock(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Confirmed that it is %s.\n", time.Now().Format(time.RFC3339))
		return nil
	}
	return cmd
}
