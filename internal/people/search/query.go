package search

import (
	"regexp"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
)

// maxTerms bounds the work of one search. Later words are ignored.
const maxTerms = 16

// A kind is the label that a term must match. Any will do if it is empty.
type kind string

const (
	tag     kind = "tag"
	network kind = "network"
	owner   kind = "owner"
	device  kind = "device"
)

type term struct {
	kind   kind
	text   string
	quoted bool
}

// termPattern takes a phone's curly quotes too, and a phrase whose closing quote has yet to be typed.
var termPattern = regexp.MustCompile(`(?i)(?:(tag|network|site|owner|device):[\s\pZ]*)?(?:["“”„]([^"“”]*)["“”]?|([^\s\pZ,"“”„]*))`)

func (c catalogue) parse(query string) (terms []term) {
	var typed []term
	for _, m := range termPattern.FindAllStringSubmatch(query, -1) {
		t := term{kind: kind(strings.Replace(strings.ToLower(m[1]), "site", string(network), 1)), text: m[2] + m[3], quoted: m[2] != ""}
		if spelling.Fold(t.text) != "" && len(typed) < maxTerms {
			typed = append(typed, t)
		}
	}
	networks, owners := map[string]bool{}, lists.Set(c.owners)
	for _, d := range c.devices {
		for _, name := range d.Networks {
			networks[name] = true
		}
	}
	for len(typed) > 0 {
		first, names, joints := typed[0], networks, []string{"-", ""}
		if first.kind == owner {
			names, joints = owners, []string{" ", ", "}
		}
		text, used := firstName(typed, names, joints)
		terms, typed = append(terms, term{first.kind, text, first.quoted}), typed[used:]
	}
	return terms
}

// firstName joins the first terms if they spell one of some names, as "clinic c" does. Otherwise it returns the first.
func firstName(terms []term, names map[string]bool, joints []string) (name string, used int) {
	texts := []string{terms[0].text}
	for _, t := range terms[1:] {
		if t.kind != "" || t.quoted || terms[0].quoted {
			break
		}
		texts = append(texts, t.text)
	}
	for used = len(texts); used > 1; used-- {
		for _, joint := range joints {
			if name = strings.Join(texts[:used], joint); names[spelling.Fold(name)] {
				return name, used
			}
		}
	}
	return texts[0], 1
}
