package scenario

import (
	"fmt"
	"strings"
)

const loggedMark = "-logged-"

// LoggedMember returns the name and the site of one of History.Members, counted from 0.
func (p *Plan) LoggedMember(i int) (name string, site *Site) {
	site = &p.Sites[i%len(p.Sites)]
	return fmt.Sprint(site.Name, loggedMark, i/len(p.Sites)+1), site
}

// IsLogged reports whether a name is of a member that is only in the log.
func IsLogged(name string) bool { return strings.Contains(name, loggedMark) }
