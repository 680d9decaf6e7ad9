package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/contract/site"
)

const rosterHeading = "# The numbers that this site has given to nodes, classes and agents. Tutti writes this file.\n" +
	"# Never edit it, and copy it wherever site.toml goes.\n\n"

// RosterFile returns the path of the site's roster.
func (f Folder) RosterFile() string { return f.join("roster.toml") }

// roster reads the folder's roster. A site that has never grown needs none, since
// its numbers follow from its own site file. Credentials vouch for either.
func (f Folder) roster(otherwise *site.Site) (r site.Roster, err error) {
	text, err := os.ReadFile(f.RosterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return otherwise.Roster(), nil
	} else if err != nil {
		return r, err
	}
	if err := toml.Unmarshal(text, &r); err != nil {
		return r, fmt.Errorf("%s is damaged: %w", f.RosterFile(), err)
	}
	return r, nil
}

func (f Folder) saveRoster(s *site.Site) error {
	text, err := toml.Marshal(s.Roster())
	if err != nil {
		return err
	}
	return WritePrivate(f.RosterFile(), append([]byte(rosterHeading), text...))
}

// Number gives a freshly read site the numbers in the folder's roster. It refuses
// one that differs from the roster, because only a [Revision] gives out numbers.
func (f Folder) Number(s *site.Site) error {
	roster, err := f.roster(s)
	if err != nil {
		return err
	}
	if err := s.Follow(roster); err != nil {
		return mismatch("%v", err)
	}
	for i, c := range s.Clusters {
		if i >= len(roster.Clusters) || !slices.Equal(c.Layouts, roster.Clusters[i].Layouts) {
			return fmt.Errorf("the site file has nodes of %s, or changes to them, that are not in %s: %s", c.Name, f.RosterFile(), growHint)
		}
	}
	return nil
}

const growHint = "to change a site, give its new file to `tutti grow --site`, and copy both site.toml and roster.toml to other machines"
