// Package search finds devices from what a person types into a command, the console or the approval page.
package search

import (
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
	"qmesh/internal/base/wire"
)

// A Device is what a search can match. All of it but Owner is in lower case.
type Device struct {
	Name, Owner    string
	Key            wire.Key
	Networks, Tags []string
	// Notes holds anything else that the page shows, such as the device's address.
	Notes []string
}

// Suspended holds the Notes of a device that is in quarantine.
var Suspended = []string{"suspended", "quarantined", "in quarantine"}

// nobody is the owner of a device that has none.
const nobody = "none"

// Labels are what a device must have in full. An empty one asks for nothing.
type Labels struct{ Network, Tag, Owner string }

// Select returns the indices of the devices that have some labels. It is a query of "network:", "tag:" and "owner:",
// but takes an owner only as spelt, since scripts act on the list.
func Select(devices []Device, labels Labels) []int {
	terms := []term{{kind: network, text: labels.Network}, {kind: tag, text: labels.Tag}, {kind: owner, text: labels.Owner}}
	return index(devices).find(lists.Filter(terms, func(t term) bool { return t.text != "" }), spelled)
}

// Find returns the indices of the devices that match every term of a query, whatever its case and accents.
//
// Spaces and commas part the terms, except in quotes. A bare word matches part of anything, and a quoted phrase whole words.
// After "tag:", "network:", "site:", "device:" or "owner:" a term matches only that whole label, or failing
// that whole words of an owner. The closest matches come first, and the rest keep their order.
func Find(devices []Device, query string) []int {
	c := index(devices)
	found, whole := c.find(c.parse(query), words), spelling.Fold(query)
	theirs := lists.Filter(found, func(i int) bool { return whole != "" && c.owners[i] == whole })
	return append(theirs, lists.Without(found, theirs)...)
}

// A closeness is how well a label matches a term.
type closeness int

const (
	none    closeness = iota
	part              // of a word
	words             // some whole ones
	folded            // all of it, but for accents
	spelled           // all of it
)

// A catalogue is some devices, with each one's owner as a search compares it.
type catalogue struct {
	devices []Device
	owners  []string
}

func index(devices []Device) catalogue {
	return catalogue{devices, lists.Map(devices, func(d Device) string { return spelling.Fold(d.Owner) })}
}

// find takes no match for a term with a kind that is looser than loosest.
func (c catalogue) find(terms []term, loosest closeness) (found []int) {
	scores, missed := make([]closeness, len(c.devices)), make([]bool, len(c.devices))
	for _, t := range terms {
		matches := c.match(t)
		least := part
		if t.kind != "" { // so that "owner:Jose" leaves out José, if there are both
			least = max(loosest, slices.Max(append(matches, none)))
		} else if t.quoted {
			least = words
		}
		for i, m := range matches {
			scores[i], missed[i] = scores[i]+m, missed[i] || m < least
		}
	}
	for i := range c.devices {
		if !missed[i] {
			found = append(found, i)
		}
	}
	lists.SortStable(found, func(a, b int) int { return int(scores[b] - scores[a]) })
	return found
}

// match says how well each device matches a term. It takes a word for a key only if that is as long as the part of a key that pages show.
func (c catalogue) match(t term) []closeness {
	text, typed := spelling.Fold(t.text), spelling.Tidy(t.text)
	mayBeKey := t.kind == "" && len(text) >= len(wire.Key{}.Short())
	matches := make([]closeness, len(c.devices))
	for i, d := range c.devices {
		for _, labels := range c.labels(i, t.kind) {
			for _, label := range labels {
				matches[i] = max(matches[i], compare(label, text))
			}
		}
		ofOwner := c.owners[i] == text && (t.kind == "" || t.kind == owner)
		exactly := matches[i] == folded && (!ofOwner || strings.EqualFold(d.Owner, typed))
		unowned := t.kind == owner && text == nobody && d.Owner == ""
		if exactly || unowned || mayBeKey && strings.HasPrefix(d.Key.String(), text) {
			matches[i] = spelled
		}
	}
	return matches
}

func (c catalogue) labels(i int, k kind) [5][]string {
	switch d := &c.devices[i]; k {
	case tag:
		return [5][]string{d.Tags}
	case network:
		return [5][]string{d.Networks}
	case owner:
		return [5][]string{c.owners[i : i+1]}
	case device:
		return [5][]string{{d.Name}}
	default:
		return [5][]string{{d.Name}, c.owners[i : i+1], d.Networks, d.Tags, d.Notes}
	}
}

func compare(label, text string) closeness {
	switch {
	case text == "" || !strings.Contains(label, text):
		return none
	case label == text:
		return folded
	case strings.Contains(" "+strings.ReplaceAll(label, ",", " ")+" ", " "+strings.ReplaceAll(text, ",", " ")+" "):
		return words
	}
	return part
}
