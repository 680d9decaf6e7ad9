package jobfile

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
)

// ParsePiece reads "CLUSTER:NODES", followed by any settings, as in
// "corvid:64,gpus=4,script=ocean.sh".
func ParsePiece(text string) (*tuttiv1.Piece, error) {
	fields := strings.Split(text, ",")
	cluster, nodes, ok := strings.Cut(fields[0], ":")
	if !ok {
		return nil, errors.New("a piece starts with CLUSTER:NODES, as in basalt:512")
	}
	piece := &tuttiv1.Piece{Cluster: strings.TrimSpace(cluster)}
	var err error
	if piece.Nodes, err = ParseCount(nodes); err != nil {
		return nil, err
	}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		if err := set(piece, strings.TrimSpace(key), strings.TrimSpace(value)); err != nil {
			return nil, err
		}
	}
	return piece, nil
}

func set(piece *tuttiv1.Piece, key, value string) (err error) {
	switch strings.ReplaceAll(key, "-", "_") {
	case "cpus":
		piece.Cpus, err = ParseCount(value)
	case "memory":
		piece.Memory, err = units.ParseSize(value)
	case "gpus":
		piece.Gpus, err = ParseCount(value)
	case "gpu_type":
		piece.GpuType = value
	case "storage":
		piece.Storage, err = units.ParseSize(value)
	case "feature":
		piece.Features = append(piece.Features, value)
	case "script":
		piece.Script = &tuttiv1.Script{}
		piece.Script.Text, err = LoadScript(value)
	default:
		known := []string{"cpus", "memory", "gpus", "gpu_type", "storage", "feature", "script"}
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
