package paste

import (
	"regexp"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

var (
	// A line may be wrapped at a hyphen, or have a dash for one.
	tokenStart = regexp.MustCompile(`(?i)qmesh-+[\s>]*((?:order-+[\s>]*)?[a-z]+[0-9]+):`)
	hyphen     = regexp.MustCompile(`-+[\s>]*`)
	notBase64  = regexp.MustCompile(`[^A-Za-z0-9_-]+`)
)

// Tokens returns each one-line form in text, once. A token ends where its checksum says,
// whatever follows it. A damaged one is returned too, for its parser to refuse by name, unless text also has its correction.
func Tokens(text string) (tokens []string) {
	text = tidy(text)
	seen := map[string]bool{}
	starts := tokenStart.FindAllStringSubmatchIndex(text, -1)
	for i, start := range starts {
		end := len(text)
		if i+1 < len(starts) {
			end = starts[i+1][0]
		}
		body := text[start[1]:min(end, start[1]+2*wire.MaxToken)]
		token := "qmesh-" + strings.ToLower(hyphen.ReplaceAllString(text[start[2]:start[3]], "-")) + ":" + wire.TrimToken(notBase64.ReplaceAllString(body, ""))
		if !seen[token] {
			seen[token], tokens = true, append(tokens, token)
		}
	}
	if len(tokens) == 1 || len(tokens) > mostCompared {
		return tokens
	}
	sound := slices.DeleteFunc(slices.Clone(tokens), damaged)
	return slices.DeleteFunc(tokens, func(token string) bool {
		return damaged(token) && slices.ContainsFunc(sound, func(other string) bool { return corrects(other, token) })
	})
}

// Only a few short lines are typed by hand, and compared with each other.
const mostCompared, longestTyped = 16, 2048

func damaged(token string) bool {
	_, body, _ := strings.Cut(token, ":")
	_, intact := wire.TokenData(body)
	return !intact
}

// corrects reports whether a damaged token has nearly all of a sound one. Keys and signatures are random, so no other token does.
func corrects(sound, damaged string) bool {
	const piece = 8
	if len(sound) > longestTyped {
		return false
	}
	damaged, lacked := damaged[:min(len(damaged), 2*len(sound))], 0
	for i := 0; i+piece <= len(sound); i += piece {
		if !strings.Contains(damaged, sound[i:i+piece]) {
			lacked++
		}
	}
	return lacked*piece <= len(sound)/5
}

// OfKind is Tokens for some kinds, such as "invite", since a reply quotes what it answers.
// If text has only other kinds it returns those, for the parser to say what they are.
func OfKind(text string, wanted func(kind string) bool) (tokens []string) {
	all := Tokens(text)
	for _, token := range all {
		prefix, _, _ := strings.Cut(strings.TrimPrefix(token, "qmesh-"), ":")
		if wanted(strings.TrimRight(prefix, "0123456789")) {
			tokens = append(tokens, token)
		}
	}
	if tokens == nil {
		return all
	}
	return tokens
}

// Postscript returns the form with a prefix that follows a token of text, or "". Tokens leaves it out.
func Postscript(text, token, prefix string) string {
	_, body, _ := strings.Cut(token, ":")
	_, rest, found := strings.Cut(notBase64.ReplaceAllString(tidy(text), ""), body+prefix)
	if !found {
		return ""
	}
	return prefix + ":" + wire.TrimToken(rest[:min(len(rest), wire.MaxToken)])
}
