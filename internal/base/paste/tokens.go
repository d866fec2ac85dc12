package paste

import (
	"regexp"
	"strings"

	"qmesh/internal/base/wire"
)

var (
	// A line may be wrapped at a hyphen.
	tokenStart = regexp.MustCompile(`(?i)qmesh-[\s>]*((?:order-[\s>]*)?[a-z]+[0-9]+):`)
	notBase64  = regexp.MustCompile(`[^A-Za-z0-9_-]+`)
)

// Tokens returns each one-line form in text, once. A token ends where its checksum says,
// whatever follows it. A damaged one is returned too, for its parser to refuse by name.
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
		token := "qmesh-" + strings.ToLower(notBase64.ReplaceAllString(text[start[2]:start[3]], "")) + ":" + wire.TrimToken(notBase64.ReplaceAllString(body, ""))
		if !seen[token] {
			seen[token], tokens = true, append(tokens, token)
		}
	}
	return tokens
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
