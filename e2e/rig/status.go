package rig

import (
	"slices"
	"strings"

	"qmesh/internal/device/api"
)

func HasWarning(s api.Status, text string) bool {
	return slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, text) })
}

func Warns(text string) func(api.Status) bool {
	return func(s api.Status) bool { return HasWarning(s, text) }
}

func SiteOf(s api.Status, network string) api.Site {
	if i := slices.IndexFunc(s.Sites, func(site api.Site) bool { return site.Network == network }); i >= 0 {
		return s.Sites[i]
	}
	return api.Site{}
}

func LeaseValid(s api.Status) bool { return s.Lease == api.LeaseValid }
