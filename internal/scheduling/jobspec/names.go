package jobspec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
)

// isPieceName reports whether a name can go into those of variables and files, and cannot be taken for an index.
func isPieceName(name string) bool {
	const letters, longest = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", 32
	return len(name) <= longest && strings.IndexAny(name, letters) == 0 && strings.Trim(name, letters+"0123456789-_") == ""
}

// VariableSuffix is a piece's name as it stands in that of a variable. No two of a job's are equal.
func VariableSuffix(name string) string { return strings.ToUpper(strings.ReplaceAll(name, "-", "_")) }

// PieceWord is a piece's name, or its index if it has none.
func PieceWord(pieces []*tuttiv1.Piece, i int) string {
	if i < len(pieces) && pieces[i].GetName() != "" {
		return pieces[i].Name
	}
	return strconv.Itoa(i)
}

// PieceLabel names a piece in a sentence, as "piece ocean" or "piece 1".
func PieceLabel(pieces []*tuttiv1.Piece, i int) string { return "piece " + PieceWord(pieces, i) }

// FindPiece returns the index of the piece that a name or an index stands for.
func FindPiece(pieces []*tuttiv1.Piece, word string) (int, error) {
	for i := range pieces {
		if word == strconv.Itoa(i) || strings.EqualFold(word, PieceWord(pieces, i)) {
			return i, nil
		}
	}
	var known []string
	for i := range pieces {
		known = append(known, PieceWord(pieces, i))
	}
	return 0, fmt.Errorf("no piece %.40q, only %s", word, strings.Join(known, ", "))
}

func checkNames(pieces []*tuttiv1.Piece) error {
	for i, piece := range pieces {
		clash := slices.IndexFunc(pieces[:i], func(other *tuttiv1.Piece) bool { return VariableSuffix(other.Name) == VariableSuffix(piece.Name) })
		switch {
		case slices.ContainsFunc(piece.Or, func(other *tuttiv1.Piece) bool { return other.Name != "" }):
			return inPiece(pieces, i, errors.New("an alternative has its piece's name, and none of its own"))
		case piece.Name == "":
		case !isPieceName(piece.Name):
			return fmt.Errorf("the name %.40q of piece %d must begin with a letter, and have at most 32 letters, digits, - and _", piece.Name, i)
		case clash >= 0 && pieces[clash].Name == piece.Name:
			return fmt.Errorf("two pieces have the name %s", piece.Name)
		case clash >= 0:
			return fmt.Errorf("the pieces' names %s and %s would be the same in the name of a variable", pieces[clash].Name, piece.Name)
		}
	}
	return nil
}
