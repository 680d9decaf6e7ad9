package sbatch

import (
	"strings"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/textfile"
)

// parseHosts reads a host list or, as Slurm does if there is a slash, a file of them.
func (r *reader) parseHosts(text string) (string, error) {
	if strings.Contains(text, "/") {
		file, err := textfile.Load(jobenv.Within(r.Dir, text), jobspec.MaxScript)
		if err != nil {
			return "", err
		}
		text = string(file)
	}
	var lists []string
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		lists = append(lists, strings.Fields(strings.ReplaceAll(line, ",", " "))...)
	}
	names, err := hostlist.Expand(strings.Join(lists, ","))
	return hostlist.Compress(names), err
}
