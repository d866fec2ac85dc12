package inventory

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"qmesh/internal/base/wire"
)

type column string

const (
	request  column = "request"
	code     column = "code"
	name     column = "name"
	networks column = "network"
	tags     column = "tags"
	routes   column = "routes"
	expires  column = "expires"
	via      column = "via"
	voucher  column = "voucher"
	owner    column = "owner"
	replace  column = "replace"
)

// A kind says how a column may be headed.
type kind struct {
	column column
	// usual holds the headings that are read, in lower case and without their spaces.
	usual []string
	// hints matches the words of any other heading that may mean the same. Only a column whose loss would widen or prolong access has them.
	hints *regexp.Regexp
}

var kinds = []kind{
	{request, []string{"request", "joinrequest"}, nil},
	{code, []string{"code"}, nil},
	{name, []string{"name", "devicename"}, nil},
	{networks, []string{"network", "networks", "networkname"}, regexp.MustCompile(`network`)},
	{tags, []string{"tag", "tags"}, nil},
	{routes, []string{"route", "routes"}, nil},
	{
		expires,
		[]string{"expires", "expire", "expiry", "expiration", "expireson", "expiresat", "expirydate", "expirationdate", "accessexpires", "accessends", "accessuntil"},
		regexp.MustCompile(`expir|\bexp\b|until|\bend(s|ing| ?date| of|$)|valid ?(to|till)|\bthr(u|ough)|last ?day|leav|terminat|departure|deadline|finish|duration|\bttl\b|^to date`),
	},
	{via, []string{"via"}, nil},
	{voucher, []string{"voucher"}, nil},
	{owner, []string{"owner", "deviceowner", "ownedby"}, regexp.MustCompile(`owner`)},
	{replace, []string{"replace", "replaces"}, regexp.MustCompile(`replac`)},
}

// remark is a note in brackets that says only how to fill a column in. Any other, such as "(old)", may change what it means.
var remark = regexp.MustCompile(`(?i)[(\[][^(\[]*(yy|utc|optional|required|if any|yes)[^(\[]*[)\]]`)

// hump is where a word starts in a heading such as ContractEnd.
var hump = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)

func words(heading string) []string {
	heading = hump.ReplaceAllString(heading, "$1 $2")
	return strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
}

func columnOf(heading string) column {
	letters := strings.Join(words(remark.ReplaceAllString(heading, "")), "")
	for _, k := range kinds {
		if slices.Contains(k.usual, letters) {
			return k.column
		}
	}
	return ""
}

// checkIgnored refuses a heading that looks like one which the table lacks.
func (h header) checkIgnored(headings []string) error {
	for _, k := range kinds {
		_, present := h.index[k.column]
		if i := slices.IndexFunc(headings, k.resembles); i >= 0 && !present {
			return fmt.Errorf("%w: the column %.60q may mean %q, and would not be read: head it %[3]q, or if it means something else add an empty column with that heading",
				wire.ErrMalformed, headings[i], k.column)
		}
	}
	return nil
}

func (k kind) resembles(heading string) bool {
	all := words(heading)
	mistyped := func(usual string) bool { return len(usual) > len(name) && oneSlip(usual, strings.Join(all, "")) }
	return k.hints != nil && k.hints.MatchString(strings.Join(all, " ")) || slices.ContainsFunc(k.usual, mistyped)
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
