package roster

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A pattern such as clinic-* stands for the networks that it matches when a change is proposed, and the change lists them.
// So no network that is made later joins a delegation or a rule by its name alone. Tags have no patterns,
// since a tag needs no quorum to come into being: a delegate can give out any that it was granted.

// IsPattern reports whether a text is meant as a pattern, and not as a name.
func IsPattern(text string) bool { return strings.ContainsAny(text, "*?[") }

var patternLetters = regexp.MustCompile(`^[a-z0-9*?\[\]^-]{1,63}$`)

func matches(pattern, network string) bool {
	ok, _ := path.Match(pattern, network) // a bad pattern matches none
	return pattern == network || ok && network != Nowhere
}

// Matching returns the networks that a name or a pattern stands for now, sorted. It fails if there are none.
func (r *Roster) Matching(pattern string) (names []string, _ error) {
	if _, ok := r.Network(pattern); ok {
		return []string{pattern}, nil
	}
	if !IsPattern(pattern) || !patternLetters.MatchString(pattern) {
		return nil, fmt.Errorf("no network is called %.70q", pattern)
	}
	for c := range r.sets[networkSet].All() {
		if o, _ := readOutline(c.Record); matches(pattern, o.Name) {
			names = append(names, o.Name)
		}
	}
	if names == nil {
		return nil, fmt.Errorf("no network matches %q", pattern)
	}
	slices.Sort(names)
	return names, nil
}

// checkPattern makes sure that a rule's pattern, which is what people are shown, covers all that the rule lets in.
func (r Rule) checkPattern() error {
	switch {
	case r.Pattern == "" && len(r.Among) == 0:
		return nil
	case !IsPattern(r.Pattern), !patternLetters.MatchString(r.Pattern), r.Pattern == AnySource:
		return fmt.Errorf("%w: %.70q is not a pattern such as clinic-*", ErrInvalid, r.Pattern)
	case !r.From.AnyNetwork, len(r.Except) > 0:
		return fmt.Errorf("%w: a pattern is all that a rule says of networks", ErrInvalid)
	case len(r.Among) == 0, len(r.Among) > MaxNetworks:
		return fmt.Errorf("%w: a pattern stands for between 1 and %d networks", ErrInvalid, MaxNetworks)
	}
	for i, name := range r.Among {
		if CheckName(name) != nil || !matches(r.Pattern, name) || i > 0 && name <= r.Among[i-1] {
			return fmt.Errorf("%w: %.70q does not match %s, or is out of order", ErrInvalid, name, r.Pattern)
		}
	}
	return nil
}
