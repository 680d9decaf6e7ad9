package record

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// The plan partners has three sites. Each has one cluster with its own name, and a folder in the run's that is laid out like a run.
var (
	Sites = []string{"north", "south", "west"}
	// Ahead has how far each site's wall clocks are from the true time, in seconds.
	Ahead = map[string]float64{"south": 420, "west": -180}
)

// PartnerQuota is what each site offers each other. No limit is over an hour, so it is a number of nodes.
const PartnerQuota = 250

// The calls that only those sites take.
const (
	Partners = "partners" // Name is a partner, Held its guests, and NodeSeconds what they count for
	Pry      = "pry"      // Said has the names of other sites' jobs in all that an admin can read
	Exec     = "exec"     // Said is the command's rendezvous and account
	Output   = "output"   // likewise, as the script printed them
	Intrude  = "intrude"  // Submit, for a user who is in no offer
	End      = "end"      // the first site ends its partnership with the second
)

// Two pieces that talk send each other TalkLines, and give up after TalkLimit seconds.
const (
	TalkLines = 100
	TalkLimit = 30
)

// A Talk is what one of them heard.
type Talk struct {
	// Lines counts those that were right, and Wrong is the beginning of the first that was not.
	Lines int    `json:"lines"`
	Wrong string `json:"wrong,omitempty"`
	Error string `json:"error,omitempty"`
}

// Restored is the fault that takes a whole site back to a backup, which was begun Seconds before it.
const Restored = "restored"

// PartnersOf lists the other sites.
func PartnersOf(site string) []string {
	return slices.DeleteFunc(slices.Clone(Sites), func(other string) bool { return other == site })
}

// HostOf returns the site of a cluster, as any home names it.
func HostOf(cluster string) string { return cluster[strings.Index(cluster, "/")+1:] }

// PartnerFile writes one site, given its parent's addresses and then its cluster's.
func PartnerFile(site string, addresses []string) string {
	return fmt.Sprintf(`name = %q
[parent]
replicas = ['%s']
[[cluster]]
name = %[1]q
replicas = ['%[3]s']
nodes_per_agent = %d
nodes = [{names = '%[1]s[01-%[5]d]', cpus = 4, memory = '8G'}]
`, site, strings.Join(addresses[:3], "', '"), strings.Join(addresses[3:], "', '"), crowdNodes/2, crowdNodes)
}

// A Partnership is the record of such a run. A fault's Procs and Others are sites, or it has a Note that names one replica.
type Partnership struct {
	// Homes has each site's calls, and the notes of its jobs wherever they ran.
	Homes  map[string]*Record
	Faults []Fault
}

// ReadPartnership loads one.
func ReadPartnership(dir string) (*Partnership, error) {
	faults, err := Lines[Fault](filepath.Join(dir, FaultsFile))
	p := &Partnership{Homes: map[string]*Record{}, Faults: faults}
	for _, site := range Sites {
		r, readErr := Read(filepath.Join(dir, site))
		p.Homes[site], err = r, errors.Join(err, readErr)
	}
	return p, err
}
