package notify

import (
	"encoding/json"
	"fmt"

	"qmesh/internal/base/store"
	"qmesh/internal/core/view"
)

const leftPrefix = "left-to-post/"

// Leave keeps an event for the daemon's next run. It is for a command that opens the state directory itself, and so knows no hooks.
// It keeps the first mostPassing.
func Leave(shelf Shelf, e view.Event) error {
	count := 0
	for _, err := range shelf.Scan(leftPrefix) {
		if count++; err != nil || count == mostPassing {
			return err
		}
	}
	data, err := json.Marshal(e)
	if err == nil {
		shelf.Keep(store.Batch{fmt.Sprintf("%s%06d", leftPrefix, count): data})
	}
	return err
}

// TellLeft hands the events that commands have left to a run's notifiers, of which there may be none.
func TellLeft(notifiers []*Notifier, shelf Shelf) error {
	var left []view.Event
	var taken store.Batch
	for pair, err := range shelf.Scan(leftPrefix) {
		if err != nil {
			return err
		}
		var e view.Event
		if taken.Delete(pair.Key); json.Unmarshal(pair.Value, &e) == nil {
			left = append(left, e)
		}
	}
	for _, n := range notifiers {
		for _, e := range left {
			n.Tell(e)
		}
	}
	if len(taken) > 0 {
		shelf.Keep(taken)
	}
	return nil
}
