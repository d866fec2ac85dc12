// Package paste finds keys and tokens in text that has been through mail, a chat or a Windows program.
package paste

import (
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns the text of a file in UTF-8, or in UTF-16 with a byte order mark.
func Decode(data []byte) (string, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	return string(text), err
}

var (
	// inserted is what gets into a long word on its way: the soft line breaks of raw mail, the
	// numbering of a long text message, break tags, and characters that nobody sees.
	inserted = regexp.MustCompile(`=\r?\n|\(\d{1,2}/\d{1,2}\)|</?w?br ?/?>|[\x00\p{Cf}]`)
	// untype undoes a keyboard's typography, and makes every line end one byte.
	untype = strings.NewReplacer(
		"\r\n", "\n", "\r", "\n", "\u00a0", " ",
		"\u2010", "-", "\u2011", "-", "\u2013", "--", "\u2014", "--",
	)
)

func tidy(text string) string { return untype.Replace(inserted.ReplaceAllString(text, "")) }

// Orders is OfKind for what a device may import from a text.
func Orders(text string) []string {
	return OfKind(text, func(kind string) bool { return kind != "invite" && kind != "request" && kind != "admin" })
}
