package diag_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/diag"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/userspace"
)

func TestAnExposedPortIsClosedWhileItsServiceIsDown(t *testing.T) {
	w := NewWorld(t, "laptop", "archive")
	laptop := w.UpUserspace("laptop", tunnel.Config{})
	archive := w.UpUserspace("archive", tunnel.Config{Exposes: []userspace.Expose{{Proto: "tcp", Port: 80, Target: "127.0.0.1:1"}}})
	if _, err := laptop.Dial(t.Context(), "tcp", archive.Member.Addr.String()+":80"); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialling it gave %v", err)
	}
}

func TestALapsedDeviceAnswersAnInquiryButNotOneFromABarredDevice(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "gateway", "laptop", "archive")
		laptop, archive := w.Up("laptop"), w.Up("archive")
		flow := diag.Flow{From: laptop.Member.Addr.As4(), To: archive.Member.Addr.As4()}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		archive.Publish(LeaseUntil(0))
		if found, err := laptop.Prober().Inquire(ctx, archive.Member.Key, flow); found.Refusal != policy.ErrLapsed {
			t.Errorf("the lapsed archive says %+v, %v", found, err)
		}
		archive.Publish(Bar(laptop))
		if found, err := laptop.Prober().Inquire(ctx, archive.Member.Key, flow); err == nil {
			t.Errorf("a barred device is told %+v", found)
		}
	})
}
