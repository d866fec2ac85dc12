package cli

import (
	"regexp"
	"strings"
)

var (
	tokenStart = regexp.MustCompile(`(?i)qmesh-[a-z]+[0-9]+:`)
	blankLine  = regexp.MustCompile(`(?:\r\n|\n)[>\s]*\n|\r\r`)
	notBase64  = regexp.MustCompile(`[^A-Za-z0-9_-]+`)
)

// pastedTokens finds the one-line forms in text that has been through mail or a
// chat. Each runs to the next one or to the end of its paragraph, less whatever
// cannot be part of it: wrapping, quoting and invisible characters. Its checksum
// catches the rest.
func pastedTokens(text string) (tokens []string) {
	starts := tokenStart.FindAllStringIndex(text, -1)
	for i, start := range starts {
		body := text[start[1]:]
		if i+1 < len(starts) {
			body = text[start[1]:starts[i+1][0]]
		}
		body = blankLine.Split(body, 2)[0]
		tokens = append(tokens, strings.ToLower(text[start[0]:start[1]])+notBase64.ReplaceAllString(body, ""))
	}
	return tokens
}
