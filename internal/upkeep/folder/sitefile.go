package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"

	"tutti/internal/contract/site"
	"tutti/internal/text/textfile"
	"tutti/internal/text/tomlfile"
)

// A SiteFileError says why a site file cannot be used.
type SiteFileError struct{ error }

// Unwrap returns the cause.
func (e SiteFileError) Unwrap() error { return e.error }

// ReadSite returns a checked site and its text: from file if it is set, else
// from the folder's own site file, else, for a new site, Harrowgate. The file is
// read only once, since it may be a pipe.
func (f Folder) ReadSite(file string) (s *site.Site, text []byte, err error) {
	if file == "" && !exists(f.SiteFile()) && !exists(f.processes()) && !f.Created() {
		return site.Harrowgate(), []byte(site.HarrowgateTOML), nil
	}
	file = cmp.Or(file, f.SiteFile())
	if text, err = textfile.Load(file, tomlfile.MaxSize); err == nil {
		s, err = site.Parse(file, text)
	}
	if err == nil && len(s.Facilities) > 0 {
		err = errors.New(file + ": only `tutti sim` and `tutti bench` play [[facility]] tables. Real sites each have a file, and are joined by `tutti partner`")
	}
	if err != nil {
		return nil, nil, SiteFileError{err}
	}
	return s, text, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
