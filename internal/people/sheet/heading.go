package sheet

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A Kind says how a column may be headed.
type Kind struct {
	// Usual holds the headings that are read, in lower case and without their spaces.
	Usual []string
	// Hints matches the words of any other heading that may mean the same. Only a column whose loss would widen or prolong access has them.
	Hints *regexp.Regexp
}

// EndHints matches the words of a heading that may stand over the day on which access ends.
var EndHints = regexp.MustCompile(`expir|\bexp\b|until|\bend(s|ing| ?date| of|$)|valid ?(to|till)|\bthr(u|ough)|last ?day|leav|terminat|departure|deadline|finish|duration|\bttl\b|^to date`)

// Remark is a note in brackets that says only how to fill a column in. Any other, such as "(old)", may change what it means.
var Remark = regexp.MustCompile(`(?i)[(\[][^(\[]*(yy|utc|optional|required|if any|yes|y/n|true)[^(\[]*[)\]]`)

// hump is where a word starts in a heading such as ContractEnd.
var hump = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)

// Words returns those of a heading, in lower case.
func Words(heading string) []string {
	heading = hump.ReplaceAllString(heading, "$1 $2")
	return strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
}

// Resembles reports whether a heading may stand for a column of this kind. A reader refuses such a heading if it would not read the column.
func (k Kind) Resembles(heading string) bool {
	const shortest = 5 // a shorter word is one slip from too many others
	all := Words(heading)
	mistyped := func(usual string) bool { return len(usual) >= shortest && oneSlip(usual, strings.Join(all, "")) }
	return k.Hints != nil && k.Hints.MatchString(strings.Join(all, " ")) || slices.ContainsFunc(k.Usual, mistyped)
}

// oneSlip reports whether two words differ by no more than one letter, or by the order of two neighbours.
func oneSlip(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return max(len(a), len(b)) <= 1 || len(a) == 2 && b == a[1:]+a[:1]
}
