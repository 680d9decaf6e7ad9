package slurmcli

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/text/hostlist"
)

// A partition is the bridge's, during one scan.
type partition struct {
	name string
	// others has the names of those that the scan covers too.
	others []string
	scan   *bridge.Scan
	places map[string]int32
	// all has every partition's nodes, and answers those of usableBy.
	all     record
	answers map[request]usable
	// closed has the names of the reservations whose jobs run nowhere else.
	closed map[string]bool
}

// A request is what squeue shows of the nodes that a pending job can use. It may need more than that.
type request struct {
	partitions, excluded, features string
	// named has all the nodes that it can use, if it names enough. Like has some that backfill once chose for it.
	named, like     string
	cpus, mebibytes int64
	// gpus is the fewest that each of its nodes needs.
	gpus int
	// gpuTypes has those that it names, each after a colon and before a comma.
	gpuTypes string
}

// A usable has the places of the nodes that suit a request, in order, and says whether it may use others outside the partition.
type usable struct {
	nodes  []int32
	beyond bool
}

func (u usable) has(n int32) bool {
	_, found := slices.BinarySearch(u.nodes, n)
	return found
}

var (
	wantsGPUs = regexp.MustCompile(`(?:^|,)(?:gres[:/])?gpu(?::[^:=,]*[a-zA-Z][^:=,]*)?(?:[:=]([1-9]\d*))?(?:$|,)`)
	gpuType   = regexp.MustCompile(`(?:^|,)(?:gres[:/])?gpu:([^:=,]*[a-zA-Z][^:=,]*)`)
	// amount matches a size such as 500M or 1.50G.
	amount = regexp.MustCompile(`^([\d.]+)([MGT])$`)
)

func readRequest(r record) request {
	resources := r["tres-per-node"] + "," + r["tres-per-job"] + "," + r["tres-per-task"]
	q := request{
		partitions: r["Partition"], excluded: r.text("ExcNodes"), features: r.text("Feature"), cpus: r.number("MinCpus"),
	}
	if asksForGPUs(resources) {
		// A count for the whole job may be spread over more nodes than squeue shows.
		q.gpus = max(1, countGPUs(r["tres-per-node"]), countGPUs(r["tres-per-task"]))
		for _, match := range gpuType.FindAllStringSubmatch(resources, -1) {
			q.gpuTypes += ":" + match[1] + ","
		}
	}
	if match := amount.FindStringSubmatch(r["MinMemory"]); match != nil {
		size, _ := strconv.ParseFloat(match[1], 64)
		if strings.Contains(match[1], ".") {
			size -= 0.01 // It may have been rounded up.
		}
		q.mebibytes = int64(size * float64(int64(1)<<(10*strings.Index("MGT", match[2]))))
	}
	if named := r.text("ReqNodes"); countNodes(named) >= int(r.number("NumNodes")) {
		q.named = named
	}
	if r.time("StartTime") == 0 {
		q.like = r.text("SchedNodes")
	}
	return q
}

// asksForGPUs is quick for the many jobs that do not.
func asksForGPUs(resources string) bool {
	return strings.Contains(resources, "gpu") && wantsGPUs.MatchString(resources)
}

func countGPUs(resources string) (count int) {
	if asksForGPUs(resources) {
		count, _ = strconv.Atoi(wantsGPUs.FindStringSubmatch(resources)[1]) // It may give none.
	}
	return count
}

func countNodes(list string) int {
	names, _ := hostlist.Expand(list) // Slurm wrote it.
	return len(names)
}

func (q request) suits(class site.Class) bool {
	has := func(feature string) bool { return slices.Contains(class.Features, feature) }
	switch {
	case int64(class.CPUs) < q.cpus || class.Memory < q.mebibytes*mebibyte || class.GPUs < q.gpus:
		return false
	case q.gpus > 0 && q.gpuTypes != "" && class.GPUType != "" && !strings.Contains(q.gpuTypes, ":"+class.GPUType+","):
		return false
	case q.features == "" || strings.ContainsAny(q.features, "*[("):
		return true
	case strings.Contains(q.features, "|"):
		return slices.ContainsFunc(strings.FieldsFunc(q.features, joinsFeatures), has)
	}
	return !slices.ContainsFunc(strings.FieldsFunc(q.features, joinsFeatures), func(feature string) bool { return !has(feature) })
}

func joinsFeatures(c rune) bool { return strings.ContainsRune("&,|", c) }

func (p *partition) isAmong(list string) bool {
	return slices.ContainsFunc(strings.Split(list, ","), p.covers)
}

func (p *partition) covers(name string) bool {
	return name == p.name || slices.Contains(p.others, name)
}

func (p *partition) usableBy(q request) usable {
	u, known := p.answers[q]
	if known {
		return u
	}
	switch plain := (request{partitions: q.partitions}); {
	case q.named != "":
		u = p.among(q.named)
	case q != plain:
		u = p.usableBy(plain)
	case p.isAmong(q.partitions) && len(p.others) == 0:
		u.nodes = slices.Sorted(maps.Values(p.places))
	default:
		var lists []string
		for name := range strings.SplitSeq(q.partitions, ",") {
			lists = append(lists, p.all.text(name))
		}
		u = p.among(lists...)
	}
	suited, excluded := p.classesFor(q), p.among(q.excluded)
	unfit := func(n int32) bool { return excluded.has(n) || !suited[p.scan.Nodes[n].Class] }
	if slices.ContainsFunc(u.nodes, unfit) {
		u.nodes = slices.DeleteFunc(slices.Clone(u.nodes), unfit)
	}
	p.answers[q] = u
	return u
}

// classesFor says which classes suit a request.
func (p *partition) classesFor(q request) []bool {
	suited, like := make([]bool, len(p.scan.Classes)), p.among(q.like).nodes
	for i, class := range p.scan.Classes {
		suited[i] = q.suits(class) && (like == nil || slices.ContainsFunc(like, func(n int32) bool { return p.scan.Nodes[n].Class == i }))
	}
	return suited
}

// among returns the nodes of some host lists.
func (p *partition) among(lists ...string) (u usable) {
	for _, list := range lists {
		names, _ := hostlist.Expand(list) // Slurm wrote it.
		for _, name := range names {
			if n, here := p.places[name]; here {
				u.nodes = append(u.nodes, n)
			} else {
				u.beyond = true
			}
		}
	}
	slices.Sort(u.nodes)
	u.nodes = slices.Compact(u.nodes)
	return u
}

// confine says which nodes a pending job can use, and reports whether it waits for any of them.
func (p *partition) confine(j *bridge.Job, r record) (waits bool) {
	q := readRequest(r)
	// An array shows no start once one of its tasks falls beyond backfill's window, but still the nodes of an earlier one.
	planned := p.among(r.text("SchedNodes"))
	switch {
	case !slices.ContainsFunc(strings.Split(r["Reservation"], ","), func(name string) bool { return !p.closed[name] }):
		return false
	case j.Nodes != nil:
	case planned.beyond:
		return false
	case !p.isAmong(q.partitions) && j.Start == 0 && planned.nodes == nil:
		// Nothing says that it can use the nodes that its partitions share.
		return false
	}
	u := p.usableBy(q)
	misread := slices.ContainsFunc(j.Nodes, func(n int32) bool { return !u.has(n) })
	if misread || len(u.nodes) == 0 {
		// Slurm knows better, as when a reboot would give a node the feature.
		if j.Nodes == nil && !p.covers(q.partitions) {
			return false
		}
		u = p.usableBy(request{partitions: q.partitions})
	}
	if len(u.nodes) > 0 && (u.beyond || len(u.nodes) < len(p.scan.Nodes)) {
		j.Usable, j.Beyond = u.nodes, u.beyond
	}
	return true
}
