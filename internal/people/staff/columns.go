package staff

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"qmesh/internal/people/sheet"
)

type column int

const (
	ignored column = iota
	// A noteColumn is not read either, and its heading says that this is meant.
	noteColumn
	ownerColumn
	idColumn
	// An account is disabled by "no" in an activeColumn or a statusColumn, or by "yes" in a disabledColumn.
	// Only an activeColumn may have no empty cells, since a tick that is left out could mean either.
	activeColumn
	statusColumn
	disabledColumn
)

// "id" is left out, since a row's number would pass a leaver off as renamed. So is "disabled", which may record a disability.
var headings = map[string]column{
	"owner": ownerColumn, "owners": ownerColumn, "deviceowner": ownerColumn,
	"accountid": idColumn, "objectguid": idColumn, "entryuuid": idColumn,
	"active": activeColumn, "isactive": activeColumn, "enabled": activeColumn, "accountenabled": activeColumn,
	"status": statusColumn, "accountstatus": statusColumn, "employmentstatus": statusColumn,
	"accountdisabled": disabledColumn, "inactive": disabledColumn,
}

var (
	punctuation = regexp.MustCompile(`[ _*:?-]`)
	brackets    = regexp.MustCompile(`\([^,;\t]*\)`)
)

func columnOf(heading string) column {
	if strings.Contains(strings.TrimSpace(heading), "\t") { // the cells are parted in another way
		return ignored
	}
	heading = nameKey(heading)
	without := func(notes *regexp.Regexp) column {
		return headings[punctuation.ReplaceAllString(notes.ReplaceAllString(heading, ""), "")]
	}
	switch c := without(brackets); {
	case strings.HasPrefix(heading, "note:"):
		return noteColumn
	case c == ownerColumn || c == idColumn:
		return c
	}
	return without(sheet.Remark) // "Active (pension scheme)" is no mark
}

var (
	markLike = sheet.Kind{
		Usual: slices.DeleteFunc(slices.Collect(maps.Keys(headings)), func(h string) bool { return headings[h] < activeColumn }),
		Hints: regexp.MustCompile(`status|activ(e|at)|\b(is)?(en|dis)abled?\b|\bblock|\block(ed)?\b|suspen|\bleft\b|delet|archiv|deprovision|employed|former|` +
			`\b(account|user|worker|employee|employment|lifecycle) state|account control|\bexit|resign|retired|retirement date|separat|offboard|\bterm date|last work|\bdeparted`),
	}
	endLike = sheet.Kind{Hints: sheet.EndHints}
	// harmless matches the words of common headings that only look like those.
	harmless = regexp.MustCompile(`^(marital|veteran|tax) status$|password|^(annual|sick) leave|^leave balance$|^last active\b`)
)

const unreadAdvice = `mark leavers in a column "active" or "status", or leave them out. Then take this column out, or start its heading with "note:"`

// mayMark reports whether a heading looks like that of a mark, or of the day on which someone leaves.
func mayMark(heading string) bool {
	return (markLike.Resembles(heading) || endLike.Resembles(heading)) && !harmless.MatchString(strings.Join(sheet.Words(heading), " "))
}

func isKnown(heading string) bool { return columnOf(heading) > noteColumn }

// A mark is what a cell says of a person. Those of one row are joined bit by bit, so two that disagree are unclear.
type mark int

const (
	works mark = 1 << iota
	gone
	unclear = works | gone
)

var (
	answers = map[string]bool{"yes": true, "y": true, "true": true, "1": true, "x": true, "no": false, "n": false, "false": false, "0": false}
	states  = map[string]mark{
		"active": works, "enabled": works, "current": works, "on leave": works,
		"locked out": works, "password expired": works, "recovery": works, "provisioned": works, // as Okta has them
		"inactive": gone, "disabled": gone, "left": gone, "terminated": gone, "deprovisioned": gone, "deactivated": gone, "staged": gone,
		"suspended": unclear,
	}
)

// mark reads a cell. Its error completes a sentence about that cell.
func (c column) mark(text string) (mark, error) {
	if m, stated := states[strings.ReplaceAll(text, "_", " ")]; stated {
		return m, nil
	}
	switch answer, answered := answers[text]; {
	case !answered, c == statusColumn && len(text) == 1: // as a status, N may be "new" and X "ex"
		return 0, errors.New("says neither that the person works here nor that they have left; write yes, no, active or left")
	case answer == (c == disabledColumn):
		return gone, nil
	}
	return works, nil
}
