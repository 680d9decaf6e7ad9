package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/server/launch"
	"tutti/internal/text/suggest"
	"tutti/internal/upkeep/backup"
	"tutti/internal/upkeep/folder"
)

// restoreGroup takes one scheduler back, in the site's own folder.
func restoreGroup(cmd *cobra.Command, dir folder.Folder, b *backup.Backup, name string) error {
	s, _, err := dir.ReadSite("")
	if err == nil {
		err = dir.Number(s)
	}
	if err != nil {
		return fmt.Errorf("one scheduler is restored only in its site's own folder: %w", err)
	}
	group, fate := core.ParentGroup, "Its later workflows are gone, and all that are running will be stopped."
	if cluster := s.Cluster(name); cluster != nil {
		group, fate = cluster.Group, "Its later jobs are gone, and all that runs on its nodes will be stopped."
	} else if name != site.ParentName {
		return badInput(fmt.Errorf("unknown scheduler %.80q%s", name, suggest.Hint(name, append(s.ClusterNames(), site.ParentName))))
	}
	authority, err := dir.Authority(s)
	if err != nil {
		return err
	}
	if err := errors.Join(b.Admit(s, authority), b.Only(group)); err != nil {
		return badInput(err)
	}
	if err := launch.StopLostGroup(cmd.Context(), dir, s, group, authority); err != nil {
		return err
	}
	dir.ReadHeard(authority.Revoked)
	if err := b.JumpPast(dir, s, authority); err != nil {
		return err
	}
	aside, err := dir.RefoundGroup(s, group, authority, b.Mark(), b.Seed)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Restored %s to how it was at %s, %v ago. The other schedulers are as they were.\n%s\n"+
			"Unfinished jobs are held, since they may have finished since. `tutti release --restored` lets them run.\n"+
			"The old data and logs are in %s.\n"+
			"`tutti up` starts it. On separate machines, first replace each of its replicas' folders with the new one.\n",
			name, b.Begun.Format(time.RFC3339), time.Since(b.Begun).Round(time.Second), fate, aside)
	}
	return err
}
