package osdns

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"

	"qmesh/internal/base/command"
	"qmesh/internal/core/policy"
	"qmesh/internal/network/netmon"
)

// systemd-resolved asks the link whose domain matches most of a name, and all that tie. So a domain
// within the suffix is moved from any other link to ours, where it serves as a search domain just as well.

// global stands for resolved.conf, which only its owner can change.
const global = "Global"

var domainsHeading = regexp.MustCompile(`(?m)^(?:Global|Link \d+ \((.+)\)):`)

// linkDomains returns what systemd-resolved has for each link.
func linkDomains() map[string][]string {
	said, _ := command.Output("resolvectl", "domain") // the claim fails too, and says why
	all, lists := map[string][]string{}, domainsHeading.Split(said, -1)
	for i, heading := range domainsHeading.FindAllStringSubmatch(said, -1) {
		link := heading[1]
		if link == "" {
			link = global
		}
		all[link] = strings.Fields(lists[i+1])
	}
	return all
}

func inside(suffix string) func(domain string) bool {
	return func(domain string) bool {
		return policy.Within(strings.ToLower(strings.TrimPrefix(domain, "~")), suffix)
	}
}

// rivals returns the other links that have a domain within the suffix, with all of their domains.
func (m *Manager) rivals(suffix string) map[string][]string {
	all := linkDomains()
	maps.DeleteFunc(all, func(link string, domains []string) bool {
		return !slices.ContainsFunc(domains, inside(suffix)) || m.mayOwn(link)
	})
	return all
}

// mayOwn reports whether a link may be qmesh's. The watch does not know the name of a daemon's that is just starting,
// but that puts up its guards before it claims anything.
func (m *Manager) mayOwn(name string) bool {
	if name == DeadLink || name == m.link {
		return true
	}
	link, err := netlink.LinkByName(name)
	return m.link == "" && err == nil && link.Type() == "tuntap" && m.daemonRuns()
}

// adopt returns the domains that our links take over. Without new ones, the last stay.
func adopt(rivals map[string][]string, suffix string) (adopted []string) {
	for _, link := range slices.Sorted(maps.Keys(rivals)) {
		adopted = append(adopted, rivals[link]...)
	}
	if _, stays := rivals[global]; len(rivals) == 0 || len(rivals) == 1 && stays {
		adopted = append(linkDomains()[DeadLink], adopted...)
	}
	var kept []string
	for _, domain := range adopted {
		if inside(suffix)(domain) && domain != "~"+suffix && !slices.Contains(kept, domain) {
			kept = append(kept, domain)
		}
	}
	return kept[:min(len(kept), netmon.MaxSearch)]
}

// displace returns the rivals that have kept their domains.
func displace(rivals map[string][]string, suffix string) (unsafe []string) {
	for _, link := range slices.Sorted(maps.Keys(rivals)) {
		rest := slices.DeleteFunc(slices.Clone(rivals[link]), inside(suffix))
		if len(rest) == 0 {
			rest = []string{""}
		}
		if link == global || command.Run("resolvectl", slices.Concat([]string{"domain", "--", link}, rest)...) != nil {
			unsafe = append(unsafe, link)
		}
	}
	return unsafe
}
