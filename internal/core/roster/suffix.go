package roster

import (
	"fmt"
	"strings"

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

// SuffixRelease returns the change after which devices stop guarding names under a former suffix.
// No format has a field for that, so it creates a network that is named for the purpose, and has no members.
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
