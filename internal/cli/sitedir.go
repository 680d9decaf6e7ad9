package cli

import (
	"github.com/spf13/cobra"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/upkeep/folder"
)

// folderFlags says where a site's folder and site file are.
type folderFlags struct{ dir, siteFile string }

func addDirFlag(cmd *cobra.Command) *folderFlags {
	f := new(folderFlags)
	cmd.Flags().StringVar(&f.dir, "dir", "", "the site's `folder` (default $TUTTI_DIR, or ~/.tutti)")
	return f
}

func addFolderFlags(cmd *cobra.Command, siteDefault string) *folderFlags {
	f := addDirFlag(cmd)
	cmd.Flags().StringVar(&f.siteFile, "site", "", "the site `file` (default: "+siteDefault+")")
	return f
}

func (f *folderFlags) folder() (folder.Folder, error) {
	dir, err := pki.Dir(f.dir)
	return folder.Folder(dir), err
}

// read returns the folder, the site, and the text of its file.
func (f *folderFlags) read() (folder.Folder, *site.Site, []byte, error) {
	dir, err := f.folder()
	if err != nil {
		return "", nil, nil, err
	}
	s, text, err := dir.ReadSite(f.siteFile)
	return dir, s, text, err
}

// readNumbered returns the folder, and its site with the numbers that are in force.
func (f *folderFlags) readNumbered() (folder.Folder, *site.Site, error) {
	dir, s, _, err := f.read()
	if err != nil {
		return "", nil, err
	}
	return dir, s, dir.Number(s)
}
