package roster

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// CheckSuffix refuses one that no log would take.
func CheckSuffix(suffix string) error {
	if len(suffix) > 2*MaxName-1 { // leaves room for a device and a network in 253 bytes
		return fmt.Errorf("%w: longer than %d bytes", ErrLimit, 2*MaxName-1)
	}
	for label := range strings.SplitSeq(suffix, ".") {
		if err := CheckName(label); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) changeSuffix(suffix string) error {
	if suffix == "" {
		return nil
	}
	if err := CheckSuffix(suffix); err != nil {
		return err
	}
	d.settings.Suffix = suffix
	return nil
}

// SuffixChange returns the change to a new suffix. Devices that are added later must guard the present one too.
// No format has a field for that, so the change also creates a network that is named for it, and has no members.
func (r *Roster) SuffixChange(suffix string) Change {
	c, next := Change{Suffix: suffix}, formerMark{1, r.Suffix()}
	for _, m := range r.formerMarks() {
		next.serial = m.serial + 1
	}
	if next.suffix != suffix && next.suffix != DefaultSuffix && len(next.name()) <= MaxName {
		c.Networks = []NetworkEdit{{Name: next.name()}}
	}
	return c
}

// ReplacedSuffixes returns those that a SuffixChange has recorded, the oldest first. It reads every network's name.
func (r *Roster) ReplacedSuffixes() []string {
	return lists.Map(r.formerMarks(), func(m formerMark) string { return m.suffix })
}

// RecordsASuffix reports whether a network's name is such a record.
func RecordsASuffix(network string) bool {
	_, ok := readFormerMark(network)
	return ok
}

// A formerMark's name has a hyphen for each dot of the suffix, and two for each hyphen.
type formerMark struct {
	serial int
	suffix string
}

const formerPrefix = "former-suffix-"

func (m formerMark) name() string {
	return fmt.Sprint(formerPrefix, m.serial, "-", strings.NewReplacer("-", "--", ".", "-").Replace(m.suffix))
}

func readFormerMark(network string) (m formerMark, ok bool) {
	rest, ok := strings.CutPrefix(network, formerPrefix)
	if !ok {
		return m, false
	}
	serial, suffix, _ := strings.Cut(rest, "-")
	m.serial, _ = strconv.Atoi(serial) // the name then differs
	m.suffix = strings.NewReplacer("--", "-", "-", ".").Replace(suffix)
	return m, m.name() == network && CheckSuffix(m.suffix) == nil
}

func (r *Roster) formerMarks() (marks []formerMark) {
	for c := range r.sets[networkSet].All() {
		o, _ := readOutline(c.Record)
		if m, ok := readFormerMark(o.Name); ok {
			marks = append(marks, m)
		}
	}
	slices.SortStableFunc(marks, func(a, b formerMark) int { return cmp.Compare(a.serial, b.serial) })
	return marks
}

// SuffixRelease returns the change after which devices stop guarding names under a former suffix.
// It too creates an empty network.
func SuffixRelease(suffix string) Change {
	return Change{Networks: []NetworkEdit{{Name: releaseMark(suffix)}}}
}

// ReleasedSuffix reports whether the log holds the SuffixRelease of a suffix.
func (r *Roster) ReleasedSuffix(suffix string) bool {
	_, released := r.Network(releaseMark(suffix))
	return released
}

// ReleasesASuffix reports whether a network's name is such a mark.
func ReleasesASuffix(network string) bool { return strings.HasPrefix(network, markPrefix) }

const markPrefix = "released-suffix-"

func releaseMark(suffix string) string {
	const digits = 8
	name := markPrefix + strings.ReplaceAll(suffix, ".", "-")
	return name[:min(len(name), MaxName-digits-1)] + "-" + wire.Digest("suffix/1", suffix).String()[:digits]
}
