package paste

import (
	"encoding/base64"
	"encoding/pem"
	"regexp"
	"strings"
)

// wrap is a line break, with the marks that quote the next line.
const wrap = `[ \t]*\n[>\s]*`

var (
	// An Ed25519 key is 68 characters, and has no checksum. So only a line break may
	// divide it, and no letter may follow it: a key cut short must not borrow from its comment.
	publicKey = regexp.MustCompile(strings.Join(strings.Split("AAAAC3NzaC1lZDI1NTE5AAAAI", ""), `(?:`+wrap+`)?`) +
		`(?:(?:` + wrap + `)?[A-Za-z0-9+/]){43}(?:[^A-Za-z0-9+/]|$)`)
	// wrappedName is a word alone on the next line.
	wrappedName = regexp.MustCompile(`^` + wrap + `(\S+)[ \t]*(?:\n|$)`)
	// exportedName is the comment of an RFC 4716 file, as PuTTYgen saves one.
	exportedName = regexp.MustCompile(`Comment: "(.*)"[>\s]*$`)
	armoured     = regexp.MustCompile(`(?s)BEGIN[>\s]+((?:[A-Z]+[>\s]+)?PRIVATE)[>\s]+KEY-+(.*?)-+END`)
	notStandard  = regexp.MustCompile(`[^A-Za-z0-9+/]+`)
)

// A PublicKey is an Ed25519 key in SSH's wire format, and its comment.
type PublicKey struct {
	Blob    []byte
	Comment string
}

// PublicKeys returns each Ed25519 key in text, once.
func PublicKeys(text string) (keys []PublicKey) {
	text = tidy(text)
	seen := map[string]bool{}
	for _, at := range publicKey.FindAllStringIndex(text, -1) {
		found := strings.TrimRightFunc(text[at[0]:at[1]], func(r rune) bool { return notStandard.MatchString(string(r)) })
		digits := notStandard.ReplaceAllString(found, "")
		if !seen[digits] {
			seen[digits] = true
			blob, _ := base64.RawStdEncoding.DecodeString(digits) // the pattern admits nothing else
			keys = append(keys, PublicKey{blob, comment(text[:at[0]], found, text[at[0]+len(found):])})
		}
	}
	return keys
}

func comment(before, key, after string) string {
	if exported := exportedName.FindStringSubmatch(before); exported != nil {
		return exported[1]
	}
	const punctuation = " \t\"'`“”‘’<>."
	line, _, _ := strings.Cut(after, "\n")
	if line = strings.Trim(line, punctuation); line != "" {
		return line
	}
	// The next line is the comment's only if the key's own was wrapped, or ends in the space before it.
	whole := strings.HasSuffix(before, "ssh-ed25519 ") && !strings.Contains(key, "\n") && strings.HasPrefix(after, "\n")
	if next := wrappedName.FindStringSubmatch(after); next != nil && !whole {
		return strings.Trim(next[1], punctuation)
	}
	return ""
}

// PrivateKey returns the first private key in text, or nil. Its bytes are nil if they do not decode.
func PrivateKey(text string) *pem.Block {
	found := armoured.FindStringSubmatch(tidy(text))
	if found == nil {
		return nil
	}
	words := strings.Fields(strings.ReplaceAll(found[1], ">", " "))
	data, err := base64.RawStdEncoding.DecodeString(notStandard.ReplaceAllString(found[2], ""))
	if err != nil {
		data = nil
	}
	return &pem.Block{Type: strings.Join(words, " ") + " KEY", Bytes: data}
}
