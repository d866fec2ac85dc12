// Package staff reads a staff directory, and works out which devices belong to people who have left.
//
// A directory names those who are there, so a leaver and a row that an export has lost look alike. The package
// therefore compares each list with its Memory of the earlier ones, and objects to one that has lost too much.
// It removes a device only on evidence that its owner has left. Once a device is in doubt, it waits for a person.
package staff

import (
	"errors"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/cases"

	"qmesh/internal/base/spelling"
)

// MaxAccounts bounds one list.
const MaxAccounts = 1_000_000

// ErrEmpty refuses a list in which nobody works. No one can override that.
var ErrEmpty = errors.New("the list has no current staff")

// An Account is one entry of a directory.
type Account struct {
	// ID outlasts a change of name. It is empty if the directory gives none.
	ID string
	// Names holds all that a device's owner may be written as.
	Names  []string
	Active bool
	// Unclear means that it is not Active only because its marks disagree, or say neither.
	Unclear bool
	// Entry is zero in a file.
	Entry Entry
}

// An Entry says where a server's account was read, and how new it is there. A time is zero if the server gives none.
type Entry struct {
	Replica             string
	Made, Changed, Ends time.Time
}

// A List is what a directory says at one time.
type List struct {
	Accounts []Account
	// Search stands for the server and what it was asked. It is empty for a file.
	Search string
	// File is nil for a server, whose protocol says when a list is complete.
	File *Shape
	// Replicas stands for the machines that answered in the server's name.
	Replicas []string
	// Unread says why some leavers may pass for staff.
	Unread error
}

// Join adds a second reading of the same server.
func (l *List) Join(again List) {
	l.Accounts, l.Replicas = append(l.Accounts, again.Accounts...), append(l.Replicas, again.Replicas...)
}

// A Shape is what shows whether a file is as whole as the one before it.
type Shape struct {
	// Last identifies the last of its accounts to appear.
	Last string `json:"last"`
	// Ended means that its last line has a line end.
	Ended bool `json:"ended"`
	// Nameless counts the rows with no owner.
	Nameless int `json:"nameless"`
	// Marks means that it has a column which can mark leavers.
	Marks bool `json:"marks"`
	// Saved is zero if it is not known.
	Saved time.Time `json:"saved"`
	// Digest is the same for a copy.
	Digest string `json:"digest,omitempty"`
}

// byName starts the identity of an account with no ID.
const byName = "name:"

func (a Account) identity() string {
	if a.ID != "" {
		return a.ID
	}
	return byName + nameKey(a.Names[0])
}

// nameKey is the same for all spellings that mean one person. Accents count, since José and Jose may be two.
func nameKey(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) { // which is ten times as quick
		return strings.ToLower(name)
	}
	return spelling.Tidy(cases.Fold().String(spelling.Tidy(name)))
}

// outlines returns what is left of a name after the things that exports do to one: losing
// its accents, punctuation, leading zeros or domain, or reading it in the wrong encoding.
func outlines(name string) (forms []string) {
	name, _, _ = strings.Cut(name[strings.LastIndex(name, `\`)+1:], "@")
	ascii := strings.Map(func(r rune) rune { return min(r, unicode.MaxASCII) }, name)
	for _, form := range []string{spelling.Fold(name), ascii} {
		words := strings.FieldsFunc(form, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
		if form = strings.TrimLeft(strings.Join(words, ""), "0"); form != "" {
			forms = append(forms, form)
		}
	}
	return forms
}
