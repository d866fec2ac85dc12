package cli

import (
	"slices"

	"qmesh/internal/base/paste"
)

// A message may hold several kinds of token, as a reply quotes what it answers.

func pastedInvitations(text string) []string {
	return paste.OfKind(text, func(kind string) bool { return kind == "invite" })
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
