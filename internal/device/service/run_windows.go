package service

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/windows/svc"

	"qmesh/internal/base/clock"
)

// Name is that of the service, and of its source in the Event Log.
const Name = "qmesh"

// Run calls daemon for the service manager. The daemon must return once its context ends.
// After any other return, failed is given the cause, the process ends, and the manager starts it again.
func Run(daemon func(context.Context) error, failed func(error)) error {
	return svc.Run(Name, &handler{daemon: daemon, failed: failed, now: clock.System{}.Now, newBoot: clock.NewBoot})
}

// The power events that come before and after every sleep, hibernation and Fast Startup.
const suspending, resumed = 0x4, 0x12

// stopTime is what the manager is told that stopping may take.
const stopTime = 30 * time.Second

var (
	errUncountedSleep = errors.New("the clock did not keep time while this machine slept, so its lease may have ended; the service starts again, and renews it")
	errEnded          = errors.New("the daemon ended by itself")
)

type handler struct {
	daemon  func(context.Context) error
	failed  func(error)
	now     func() clock.Time
	newBoot func() error

	// asleep is the reading before a sleep that has not ended yet.
	asleep *clock.Time
}

// Execute implements svc.Handler.
func (h *handler) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (ownCode bool, code uint32) {
	if err := h.serve(requests, status); err != nil {
		h.failed(err)
		os.Exit(1) // the manager restarts only a service that ends without a word
	}
	return false, 0
}

// serve returns nil if the manager asked for the stop.
func (h *handler) serve(requests <-chan svc.ChangeRequest, status chan<- svc.Status) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- h.daemon(ctx) }()
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown | svc.AcceptPowerEvent}
	stop := func() error {
		status <- svc.Status{State: svc.StopPending, WaitHint: uint32(stopTime.Milliseconds())}
		cancel()
		return <-ended
	}
	for {
		select {
		case err := <-ended:
			return cmp.Or(err, errEnded)
		case r := <-requests:
			switch r.Cmd {
			case svc.Interrogate:
				status <- r.CurrentStatus
			case svc.PowerEvent:
				if h.lostTime(r.EventType) {
					return errors.Join(errUncountedSleep, h.newBoot(), stop())
				}
			case svc.Stop, svc.Shutdown:
				if err := stop(); err != nil {
					h.failed(err) // but a service that was told to stop must stay stopped
				}
				return nil
			}
		}
	}
}

// lostTime reports whether a power event ends a sleep of unknown length. The daemon sees any other sleep in its clock.
func (h *handler) lostTime(event uint32) (lost bool) {
	switch event {
	case suspending:
		h.asleep = new(h.now())
	case resumed:
		lost = h.asleep != nil && !clock.Counted(*h.asleep, h.now())
		h.asleep = nil
	}
	return lost
}
