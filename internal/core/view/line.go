package view

import (
	"strconv"
	"strings"
	"unicode"
)

// The kinds of event that ask for an admin, or stop asking.
const (
	// Waiting: the change or report ID needs approval. For a report or a removal it has Device.
	Waiting Kind = "waiting"
	// Dismissed: an admin has closed the report ID as a false alarm.
	Dismissed Kind = "dismissed"
	// Requested: a delegate's request ID has arrived, or a quorum has approved it.
	Requested Kind = "requested"
	// Digest: what the delegates have done since the last one.
	Digest Kind = "digest"
	// Alert: the delegate with Key needs a person. AlertOver ends that.
	Alert     Kind = "alert"
	AlertOver Kind = "alert-over"
)

// A Line is an event as `qmesh watch --json` prints it, and as a webhook gets it.
type Line struct {
	// Time is RFC 3339 that keeps its trailing zeros, so that times sort as text.
	Time string `json:"time"`
	Event
	// Link is the page that a webhook's notification opens, if it has one.
	Link string `json:"link,omitempty"`
	// Count is how many events a webhook's post stands for, and More lists those after the first.
	Count int       `json:"count,omitempty"`
	More  []Mention `json:"more,omitempty"`
}

// A Mention is an event that shares a post with another.
type Mention struct {
	Kind   Kind   `json:"event"`
	ID     string `json:"id,omitempty"`
	Device string `json:"device,omitempty"`
	Site   string `json:"site,omitempty"`
}

// Line returns e for JSON.
func (e Event) Line() Line {
	return Line{Time: e.Time.UTC().Format("2006-01-02T15:04:05.000000000Z07:00"), Event: e}
}

// Escape spells out whatever could move the cursor, start a line or reorder text,
// so that nothing another person wrote can pose as qmesh's own words.
// It keeps a joiner that follows a letter or an emoji outside ASCII, since Persian, Hindi and emoji are spelt with those.
func Escape(s string) string {
	if !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' }) { // as nearly every cell of a long table
		return s
	}
	var b strings.Builder
	joinable := false
	for _, r := range s {
		if unicode.IsGraphic(r) || joinable && unicode.Is(unicode.Join_Control, r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
		joinable = r > unicode.MaxASCII && unicode.IsPrint(r)
	}
	return b.String()
}
