package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tutti/internal/server/launch"
	"tutti/internal/upkeep/backup"
	"tutti/internal/upkeep/folder"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Take a stopped site, or one scheduler, back to a backup",
		Long: `Restore gives every replica the jobs that were in a backup. What happened since is
forgotten: jobs that were unfinished are held until they are released, and new jobs get
ids that are far above any that was given out. Stop the whole site first.

In the site's own folder, users keep their credentials, and the old data is moved
aside. In an empty folder, it makes a new site, which needs new credentials.

With --group, only that scheduler goes back, and the rest of the site may go on running.
That is refused while the scheduler has a leader.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addDirFlag(cmd)
	off := cmd.Flags().Bool("machines-are-off", false, "none of the backup's jobs is running anywhere, so none need wait for its fence")
	group := cmd.Flags().String("group", "", "restore only this `scheduler`: \"parent\", or a cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b, err := backup.Open(args[0])
		if err != nil {
			return badInput(err)
		}
		defer b.Close()
		b.MachinesAreOff = *off
		dir, err := flags.folder()
		if err != nil {
			return err
		}
		lock, err := dir.Lock()
		if err != nil {
			return err
		}
		defer lock.Close()
		if cmd.Flags().Changed("group") {
			return restoreGroup(cmd, dir, b, *group)
		} else if err := b.CheckWhole(); err != nil {
			return badInput(err)
		}
		restore := restoreAsNew
		if dir.Created() {
			restore = restoreInPlace
		}
		note, err := restore(cmd.Context(), dir, b)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Restored %s to how it was at %s, %v ago.\n"+
				"Later jobs are gone. New ids go on from %d.\n"+
				"Unfinished jobs are held, since they may have finished since. `tutti release --restored` lets them run.\n%s"+
				"`tutti up` starts the site. On separate machines, first replace every replica's folder with its new one.\n",
				dir, b.Begun.Format(time.RFC3339), time.Since(b.Begun).Round(time.Second), b.NextID(), note)
		}
		return err
	}
	return cmd
}

// restoreAsNew takes the site from the backup. A site file in the folder replaces the
// backup's, so that the new site can have other addresses.
func restoreAsNew(_ context.Context, dir folder.Folder, b *backup.Backup) (note string, err error) {
	b.NewSite, b.Roster.Placements = true, nil
	for i := range b.Roster.Clusters {
		b.Roster.Clusters[i].Addresses = nil
	}
	was, _, err := b.Site()
	if err != nil {
		return "", err
	}
	if text, err := os.ReadFile(dir.SiteFile()); err == nil {
		b.SiteFile = string(text)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	s, text, err := b.Site()
	if err != nil {
		return "", fmt.Errorf("%s does not suit the backup: %w", dir.SiteFile(), err)
	}
	if err := b.CheckClock(dir, s, time.Now()); err != nil {
		return "", err
	}
	s.Succeed(was)
	for _, c := range s.Clusters {
		c.Added = false
	}
	ports, err := dir.CreateRestored(s, text, b.Mark(), b.Seed)
	if err != nil {
		return "", err
	}
	dir.ClaimPorts()
	note = "This is a new site: every user needs a new credential. Stop the old one before you start it.\n"
	if !b.MachinesAreOff {
		note += "Its scripts also wait for the old machines' fences, of 12 minutes. If those have surely stopped, restore again with --machines-are-off.\n"
	}
	return note, ports.Close()
}

// restoreInPlace keeps the folder's site file, or takes the backup's if it has none.
func restoreInPlace(ctx context.Context, dir folder.Folder, b *backup.Backup) (note string, err error) {
	s, text, err := dir.ReadSite("")
	loadAuthority := dir.Authority
	if errors.Is(err, fs.ErrNotExist) {
		loadAuthority = dir.RewoundAuthority
		s, text, err = b.Site()
	} else if err == nil {
		err = dir.Number(s)
	}
	if err != nil {
		return "", err
	}
	authority, err := loadAuthority(s)
	if err != nil {
		return "", err
	}
	if err := b.Admit(s, authority); err != nil {
		return "", badInput(err)
	}
	if err := launch.EnsureStopped(ctx, dir, authority); err != nil {
		return "", err
	}
	// The agents' folders have how scripts ended since the backup, and those that have yet to be stopped.
	keepAgents := !b.MachinesAreOff
	if !keepAgents {
		if err := launch.StopScripts(dir); err != nil {
			return "", err
		}
	}
	dir.ReadHeard(authority.Revoked)
	if err := b.JumpPast(dir, s, authority); err != nil {
		return "", err
	}
	aside, err := dir.Refound(s, text, authority, b.Mark(), b.Seed, keepAgents)
	if aside != "" {
		note = fmt.Sprintf("The old data and logs are in %s.\n", aside)
	}
	if keepAgents && launch.HasScripts(dir) {
		note += "Scripts from before are still on this machine. They are stopped, with their grace, once the site is up.\n"
	}
	return note, err
}
