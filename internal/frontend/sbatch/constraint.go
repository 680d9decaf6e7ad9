package sbatch

import (
	"errors"
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

// maxChoices bounds the ways in which a constraint can be met, and the names in a list.
const maxChoices = 64

var errConstraint = errors.New("give features joined by & or |, and grouped by ( ) or [ ]; counts such as *2 are not supported")

// parseConstraint returns the sets of features of which a node needs any one. As
// in Slurm, & and | are applied from left to right.
func parseConstraint(text string) ([][]string, error) {
	text = strings.NewReplacer(",", "&", "[", "(", "]", ")", " ", "").Replace(text)
	if text == "" {
		return [][]string{nil}, nil
	}
	if strings.Count(text, "(") > maxChoices {
		return nil, errors.New("it has too many brackets")
	}
	return parseTerms("&" + text)
}

// parseTerms reads terms that each follow an operator.
func parseTerms(text string) ([][]string, error) {
	choices := [][]string{nil}
	for text != "" {
		operator := text[0]
		term, rest, err := cutTerm(text[1:])
		switch {
		case err != nil:
			return nil, err
		case operator == '|':
			choices = append(choices, term...)
		case operator == '&':
			var both [][]string
			for _, a := range choices {
				for _, b := range term {
					both = append(both, slices.Concat(a, b))
				}
			}
			choices = both
		default:
			return nil, errConstraint
		}
		text = rest
		if len(choices) > maxChoices || len(choices[0]) > jobspec.MaxFeatures {
			return nil, errors.New("it names too many features")
		}
	}
	return choices, nil
}

func cutTerm(text string) (term [][]string, rest string, err error) {
	if strings.HasPrefix(text, "(") {
		depth := 0
		end := strings.IndexFunc(text, func(c rune) bool {
			depth += map[rune]int{'(': 1, ')': -1}[c]
			return depth == 0
		})
		if end < 0 {
			return nil, "", errConstraint
		}
		term, err = parseTerms("&" + text[1:end])
		return term, text[end+1:], err
	}
	end := strings.IndexAny(text+"&", "&|()*")
	if end == 0 {
		return nil, "", errConstraint
	}
	return [][]string{{text[:end]}}, text[end:], nil
}
