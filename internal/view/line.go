package view

// The kinds of event that ask for an admin, or stop asking.
const (
	// Waiting: the change or report ID needs approval. For a report or a removal it has Device.
	Waiting Kind = "waiting"
	// Dismissed: an admin has closed the report ID as a false alarm.
	Dismissed Kind = "dismissed"
)

// A Line is an event as `qmesh watch --json` prints it, and as a webhook gets it.
type Line struct {
	// Time is RFC 3339 that keeps its trailing zeros, so that times sort as text.
	Time string `json:"time"`
	Event
	// Link is the page that a webhook's notification opens, if it has one.
	Link string `json:"link,omitempty"`
}

// Line returns e for JSON.
func (e Event) Line() Line {
	return Line{Time: e.Time.UTC().Format("2006-01-02T15:04:05.000000000Z07:00"), Event: e}
}
