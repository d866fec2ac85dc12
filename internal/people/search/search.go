// Package search finds devices from what a person types into the console or the approval page.
package search

import (
	"slices"
	"strings"
	"unicode"

	"qmesh/internal/base/wire"
)

// maxWords bounds the work of one search. Later words are ignored.
const maxWords = 16

// A Device is what a search can match. All of it but Owner is in lower case.
type Device struct {
	Name, Owner    string
	Key            wire.Key
	Networks, Tags []string
	// Notes holds anything else that the page shows, such as the device's address.
	Notes []string
}

// A term is one word of a query, with the kind of label that it must match, if the query says.
type term struct{ kind, word string }

// Find returns the indices of the devices that match every word of a query. Spaces and commas part the words, and
// a word may start with "tag:", "network:", "site:", "owner:" or "device:". Devices that match more words in
// full come first, so that "clinic-1" is not lost in "clinic-10". The rest keep their order.
func Find(devices []Device, query string) (found []int) {
	terms, exact := parse(query, devices), make([]int, len(devices))
	for i, d := range devices {
		if slices.ContainsFunc(terms, func(t term) bool { return !t.matches(d) }) {
			continue
		}
		found = append(found, i)
		for _, t := range terms {
			if slices.Contains(t.labels(d), t.word) {
				exact[i]++
			}
		}
	}
	slices.SortStableFunc(found, func(a, b int) int { return exact[b] - exact[a] })
	return found
}

func parse(query string, devices []Device) (terms []term) {
	words := strings.FieldsFunc(strings.ReplaceAll(strings.ToLower(query), ":", ": "), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	networks := map[string]bool{}
	for _, d := range devices {
		for _, name := range d.Networks {
			networks[name] = true
		}
	}
	kind := ""
	for words = words[:min(len(words), maxWords)]; len(words) > 0; {
		word, used := firstName(words, networks)
		if words = words[used:]; slices.Contains([]string{"tag:", "network:", "site:", "owner:", "device:"}, word) {
			kind = word
		} else {
			terms, kind = append(terms, term{kind, word}), ""
		}
	}
	return terms
}

// firstName joins the first words if they spell a network's name, as "clinic c" does. Otherwise it returns the first.
func firstName(words []string, networks map[string]bool) (name string, used int) {
	for used = len(words); used > 1; used-- {
		for _, joint := range []string{"-", ""} {
			if name = strings.Join(words[:used], joint); networks[name] {
				return name, used
			}
		}
	}
	return words[0], 1
}

func (t term) labels(d Device) []string {
	switch t.kind {
	case "tag:":
		return d.Tags
	case "network:", "site:":
		return d.Networks
	case "owner:":
		return []string{strings.ToLower(d.Owner)}
	case "device:":
		return []string{d.Name}
	}
	return slices.Concat([]string{d.Name, strings.ToLower(d.Owner)}, d.Networks, d.Tags, d.Notes)
}

// matches takes a word for a key only if it is as long as the part of a key that pages show.
func (t term) matches(d Device) bool {
	isKey := len(t.word) >= len(d.Key.Short()) && strings.HasPrefix(d.Key.String(), t.word)
	return isKey || slices.ContainsFunc(t.labels(d), func(label string) bool { return strings.Contains(label, t.word) })
}
