package scenario

import (
	"fmt"
	"strings"

	"qmesh/internal/core/roster"
)

// MaxRemoved is twice what 130 removals a day come to in ten years.
const MaxRemoved = 1_000_000

func (h History) check() error {
	switch {
	case h.Members < 0 || h.Members > MaxLogged:
		return fmt.Errorf("a history adds up to %d members", MaxLogged)
	case h.Removed < 0 || h.Removed > MaxRemoved:
		return fmt.Errorf("a history removes up to %d devices", MaxRemoved)
	case h.Rules < 0 || h.Rules > roster.MaxRules:
		return fmt.Errorf("a history gives a network up to %d rules", roster.MaxRules)
	case h.Enrolments() > h.Entries:
		return fmt.Errorf("this history needs %d entries: it takes an entry for each %d devices that it adds or removes, and one for rules and subnets", h.Enrolments(), MembersPerEntry)
	}
	return nil
}

const loggedMark = "-logged-"

// LoggedMember returns the name and the site of one of History.Members, counted from 0.
func (p *Plan) LoggedMember(i int) (name string, site *Site) {
	site = &p.Sites[i%len(p.Sites)]
	return fmt.Sprint(site.Name, loggedMark, i/len(p.Sites)+1), site
}

// LoggedIn names the members of a step's removal that are only in the log.
func (p *Plan) LoggedIn(s Step) []string {
	names := make([]string, s.Logged)
	for i := range names {
		names[i], _ = p.LoggedMember(s.FirstLogged + i)
	}
	return names
}

// IsLogged reports whether a name is of a member that is only in the log.
func IsLogged(name string) bool { return strings.Contains(name, loggedMark) }
