package facility

import (
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/text/textfile"
	"tutti/internal/text/tomlfile"
)

// WriteFile makes the facility's own site file out of the whole one, which has been checked.
func (f *Facility) WriteFile(path, whole string) error {
	var top map[string]any
	text, err := textfile.Load(whole, tomlfile.MaxSize)
	if err == nil {
		text, err = textfile.Clean(text)
	}
	if err == nil {
		err = toml.Unmarshal(text, &top)
	}
	if err != nil {
		return err
	}
	clusters, _ := top["cluster"].([]any)
	top["cluster"] = slices.DeleteFunc(clusters, func(c any) bool { return f.Site.Cluster(c.(map[string]any)["name"].(string)) == nil })
	// The parents cannot all have the same addresses.
	top["name"], top["parent"] = f.Site.Name, map[string]int{"replicas": len(f.Site.Parent)}
	delete(top, "facility")
	if text, err = toml.Marshal(top); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
