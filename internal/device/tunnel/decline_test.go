package tunnel

import (
	"context"
	"errors"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
)

func TestALapsedDeviceRefusesOthersAtOnce(t *testing.T) {
	w := newWorld(t, "gateway", "archive", "laptop", "stranger")
	w.delay = 0
	archive, laptop, stranger := w.upUserspace("archive", Config{}), w.upUserspace("laptop", Config{}), w.upUserspace("stranger", Config{})
	go echoStreams(must(archive.Listen(104)))
	dial := func(from *node, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := from.Dial(ctx, "tcp", "archive:104")
		return err
	}
	open := must(laptop.Dial(t.Context(), "tcp", "archive:104"))

	archive.publish(func(v *view.View) { v.LeaseEnd, v.Syncing = 0, true })
	if err := dial(laptop, 300*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while it syncs: %v, want silence", err)
	}
	archive.publish(func(v *view.View) { v.Syncing = false })
	for name, from := range map[string]*node{"with a session": laptop, "with none": stranger} {
		if err := dial(from, 20*time.Second); !errors.Is(err, policy.ErrLapsed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	archive.publish(func(v *view.View) { v.LeaseEnd = 48 * time.Hour })
	if err := errors.Join(exchange(open, 1000), dial(laptop, 20*time.Second), dial(stranger, 20*time.Second)); err != nil {
		t.Errorf("after the renewal: %v", err)
	}
}
