package session_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	. "qmesh/internal/device/tunnel/tunneltest"
)

func TestALapsedDeviceRefusesOthersAtOnce(t *testing.T) {
	w := NewWorld(t, "gateway", "archive", "laptop", "stranger")
	w.Delay = 0
	archive, laptop, stranger := w.UpUserspace("archive", tunnel.Config{}), w.UpUserspace("laptop", tunnel.Config{}), w.UpUserspace("stranger", tunnel.Config{})
	go EchoStreams(Must(archive.Listen(104)))
	dial := func(from *Node, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := from.Dial(ctx, "tcp", "archive:104")
		return err
	}
	open := Must(laptop.Dial(t.Context(), "tcp", "archive:104"))

	archive.Publish(func(v *view.View) { v.LeaseEnd, v.Syncing = 0, true })
	if err := dial(laptop, 300*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while it syncs: %v, want silence", err)
	}
	archive.Publish(func(v *view.View) { v.Syncing = false })
	for name, from := range map[string]*Node{"with a session": laptop, "with none": stranger} {
		if err := dial(from, 20*time.Second); !errors.Is(err, policy.ErrLapsed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	archive.Publish(func(v *view.View) { v.LeaseEnd = 48 * time.Hour })
	if err := errors.Join(Exchange(open, 1000), dial(laptop, 20*time.Second), dial(stranger, 20*time.Second)); err != nil {
		t.Errorf("after the renewal: %v", err)
	}
}
