package gen

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

// ScaledSite returns a site file with the clusters of s, each scale times as large.
func ScaledSite(s *site.Site, scale float64) string {
	var out strings.Builder
	fmt.Fprintf(&out, "name = %q\n", fmt.Sprintf("%s-x%g", s.Name, scale))
	for _, c := range s.Clusters {
		writeCluster(&out, c.Name, c, int(math.Round(float64(len(c.Nodes))*scale)))
	}
	return out.String()
}

// Federation returns a site file with 40 clusters and 250,000 nodes, of which
// the largest has 100,000. They take the kinds of node of s's clusters in turn.
func Federation(s *site.Site) string {
	const clusters, nodes, largest = 40, 250_000, 100_000
	sizes, left := []int{largest}, nodes-largest
	shares := zipf(clusters-1, 0.7)
	for i := clusters - 2; i > 0; i-- {
		size := int((shares[i]-shares[i-1])/shares[clusters-2]*(nodes-largest)/100) * 100
		sizes, left = append(sizes, size), left-size
	}
	var out strings.Builder
	out.WriteString("name = \"federation\"\n")
	for i, size := range append(sizes, left) {
		model := s.Clusters[i%len(s.Clusters)]
		writeCluster(&out, copyName(model, i), model, size)
	}
	return out.String()
}

// EqualClusters returns a site file with so many clusters, which share the nodes equally.
// They take the kinds of node of s's clusters in turn.
func EqualClusters(s *site.Site, clusters, nodes int) string {
	var out strings.Builder
	out.WriteString("name = \"equal\"\n")
	for i := range clusters {
		model := s.Clusters[i%len(s.Clusters)]
		writeCluster(&out, copyName(model, i), model, nodes/clusters)
	}
	return out.String()
}

// copyName names the ith cluster of a generated site. Node names end in digits, so letters tell the clusters apart.
func copyName(model *site.Cluster, i int) string {
	return fmt.Sprintf("%s-%c%c", model.Name, 'a'+i/26, 'a'+i%26)
}

// CompressedPolicy returns the end of a site file that suits a compressed trace:
// the horizon and the half-life of s, as much shorter as the jobs are.
func CompressedPolicy(s *site.Site, compress float64) string {
	shorten := func(d time.Duration) string {
		return units.FormatDuration(max(time.Second, time.Duration(float64(d)/compress)))
	}
	return fmt.Sprintf("\n[policy]\nhorizon = %q\nhalf_life = %q\n", shorten(s.Policy.Horizon), shorten(s.Policy.HalfLife))
}

// writeCluster divides nodes among the model's classes in the model's proportions.
func writeCluster(out *strings.Builder, name string, model *site.Cluster, nodes int) {
	fmt.Fprintf(out, "\n[[cluster]]\nname = %q\n", name)
	nodes = max(nodes, 1)
	width, written, counted := len(strconv.Itoa(nodes)), 0, 0
	for _, class := range model.Classes {
		counted += class.Count
		last := (nodes*counted + len(model.Nodes) - 1) / len(model.Nodes)
		if last <= written {
			continue
		}
		each := max(1, class.Slices)
		machines := (last - written + each - 1) / each
		class.CPUs, class.Memory, class.GPUs, class.Storage = class.CPUs*each, class.Memory*int64(each), class.GPUs*each, class.Storage*int64(each)
		fmt.Fprintf(out, "\n[[cluster.nodes]]\nnames = \"%s[%0*d-%0*d]\"\n", name, width, written+1, width, written+machines)
		if each > 1 {
			fmt.Fprintf(out, "slices = %d\n", each)
		}
		fmt.Fprintf(out, "cpus = %d\nmemory = %q\n", class.CPUs, units.FormatSize(class.Memory))
		if class.GPUs > 0 {
			fmt.Fprintf(out, "gpus = %d\n", class.GPUs)
		}
		if class.GPUType != "" {
			fmt.Fprintf(out, "gpu_type = %q\n", class.GPUType)
		}
		if class.Storage > 0 {
			fmt.Fprintf(out, "storage = %q\n", units.FormatSize(class.Storage))
		}
		if len(class.Features) > 0 {
			fmt.Fprintf(out, "features = [\"%s\"]\n", strings.Join(class.Features, `", "`))
		}
		written = last
	}
}
