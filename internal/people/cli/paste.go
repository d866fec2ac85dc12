package cli

import (
	"regexp"
	"strings"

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

// flagShape fits every flag, and of a token's pieces only a very short one.
var flagShape = regexp.MustCompile(`^-[a-z-]*(=|$)`)

// shieldWrapped keeps the rest of a token from being read as a flag, where a shell has split a wrapped line before a hyphen.
func shieldWrapped(args []string) []string {
	args = append([]string{}, args...) // given nil, cobra reads os.Args
	inToken := false
	for i, arg := range args {
		if flagShape.MatchString(arg) {
			inToken = false
		} else if inToken && strings.HasPrefix(arg, "-") {
			args[i] = " " + arg
		} else if len(paste.Tokens(arg)) > 0 {
			inToken = true
		}
	}
	return args
}
