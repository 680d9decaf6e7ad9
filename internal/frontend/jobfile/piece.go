package jobfile

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
)

// ParsePiece reads "CLUSTER:NODES", followed by any settings, as in
// "corvid:64,gpus=4,script=ocean.sh". The setting or=CLUSTER:NODES begins an alternative,
// and those after it are the alternative's.
func ParsePiece(text string) (*tuttiv1.Piece, error) {
	fields := strings.Split(text, ",")
	piece, err := parsePlace(fields[0])
	for option, rest := piece, fields[1:]; err == nil && len(rest) > 0; rest = rest[1:] {
		key, value, _ := strings.Cut(rest[0], "=")
		key = strings.TrimSpace(key)
		if key == "or" {
			option, err = parsePlace(value)
			piece.Or = append(piece.Or, option)
		} else {
			err = set(option, key, strings.TrimSpace(value))
		}
	}
	if err != nil {
		return nil, err
	}
	return piece, nil
}

func parsePlace(text string) (*tuttiv1.Piece, error) {
	cluster, nodes, ok := strings.Cut(text, ":")
	if !ok {
		return nil, errors.New("a piece starts with CLUSTER:NODES, as in basalt:512")
	}
	r, err := ParseNodes(nodes)
	return &tuttiv1.Piece{Cluster: strings.TrimSpace(cluster), Nodes: r.Least, MaxNodes: r.Most}, err
}

// Nodes is a number of nodes, or a range. Most is zero for a number.
type Nodes struct{ Least, Most int32 }

// ParseNodes reads "4" or "4-16".
func ParseNodes(text string) (n Nodes, err error) {
	least, most, ranged := strings.Cut(text, "-")
	if !ranged || strings.TrimSpace(least) == "" {
		n.Least, err = ParseCount(text)
		return n, err
	}
	if n.Least, err = ParseCount(least); err == nil {
		n.Most, err = ParseCount(most)
	}
	if err == nil && n.Most < n.Least {
		err = fmt.Errorf("the range %.40q ends below its start", text)
	}
	return n, err
}

func set(piece *tuttiv1.Piece, key, value string) (err error) {
	switch strings.ReplaceAll(key, "-", "_") {
	case "name":
		piece.Name = value
	case "cpus":
		piece.Cpus, err = ParseCount(value)
	case "memory":
		piece.Memory, err = units.ParseSize(value)
	case "gpus":
		piece.Gpus, err = ParseCount(value)
	case "gpu_type":
		piece.GpuType = value
	case "account":
		piece.Account = value
	case "partition":
		piece.Partition = value
	case "qos":
		piece.Qos = value
	case "exclusive":
		if piece.Exclusive = value == "true"; !piece.Exclusive && value != "false" {
			err = errors.New("exclusive is true or false")
		}
	case "storage":
		piece.Storage, err = units.ParseSize(value)
	case "feature":
		piece.Features = append(piece.Features, value)
	case "limit":
		var limit time.Duration
		limit, err = units.ParseDuration(value)
		piece.Limit = limit.Seconds()
		if err == nil && limit == 0 {
			err = errors.New("a limit must be above 0")
		}
	case "on_node_loss":
		piece.OnNodeLoss, err = jobspec.ParseNodeLoss(value)
	case "script":
		piece.Script = &tuttiv1.Script{}
		piece.Script.Text, err = LoadScript(value)
	default:
		known := []string{"name", "cpus", "memory", "gpus", "gpu_type", "storage", "feature", "exclusive", "account", "partition", "qos", "script", "limit", "on_node_loss", "or"}
		return fmt.Errorf("unknown setting %.40q%s", key, suggest.Hint(key, known))
	}
	if value == "" {
		return fmt.Errorf("the setting %s needs a value, after =", key)
	}
	return err
}

// ParseCount reads decimal only, so that "010" is ten.
func ParseCount(text string) (int32, error) {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a count from 0 to 2147483647", text)
	}
	return int32(n), nil
}
