package cli

import (
	"slices"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/store"
)

// A message may hold several kinds of token, as a reply quotes what it answers.

func pastedInvitations(text string) []string {
	lines := paste.OfKind(text, func(kind string) bool { return kind == "invite" })
	for i, token := range lines {
		if ranges := paste.Postscript(text, token, store.RangesPrefix); ranges != "" {
			lines[i] += "." + ranges
		}
	}
	return lines
}

func pastedRequests(text string) []string {
	return paste.OfKind(text, func(kind string) bool { return kind == "request" })
}

func pastedAdmins(text string) []string {
	return paste.OfKind(text, func(kind string) bool { return kind == "admin" })
}

// pastedTokens finds what import takes.
func pastedTokens(text string) []string {
	return paste.OfKind(text, func(kind string) bool { return !slices.Contains([]string{"invite", "request", "admin"}, kind) })
}
