// Package spelling compares people's names as they type them.
package spelling

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Tidy returns a name without the differences that nobody can see.
func Tidy(text string) string {
	visible := strings.Map(func(r rune) rune {
		switch {
		case r == '’':
			return '\''
		case unicode.Is(unicode.Cf, r):
			return -1
		}
		return r
	}, text)
	return norm.NFC.String(strings.Join(strings.Fields(visible), " "))
}

// These letters have no plain form in Unicode, and people without the key for one type these.
var typedAs = strings.NewReplacer("ø", "o", "đ", "d", "ð", "d", "ł", "l", "ı", "i", "æ", "ae", "œ", "oe", "‘", "'", "ʼ", "'")

// Fold drops case and accents too. Other marks stay, since they are the vowels of some scripts.
func Fold(text string) string {
	bare := strings.Map(func(r rune) rune {
		if r >= '\u0300' && r <= '\u036f' {
			return -1
		}
		return r
	}, norm.NFKD.String(cases.Fold().String(Tidy(text))))
	return typedAs.Replace(bare)
}

// Names reports whether a folded text is all of an owner such as "Inés García (30077)", or all of the part inside or outside its brackets.
func Names(folded, owner string) bool {
	owner = Fold(owner)
	parts := strings.FieldsFunc(owner, func(r rune) bool { return strings.ContainsRune("()<>[]", r) })
	return folded != "" && (owner == folded || slices.ContainsFunc(parts, func(part string) bool { return strings.TrimSpace(part) == folded }))
}
