//go:build linux

// Worker is one process of a swarm: a whole daemon, or a pack of devices. Package swarm builds and starts it.
package main

import (
	"fmt"
	"os"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/core/view"
	"qmesh/internal/proof/lab/mapped"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

func main() {
	part, err := board.Load[board.Part](os.Args[1])
	check(err)
	w := &worker{Part: part}
	w.board, err = mapped.Open[board.Board](part.Board, false)
	check(err)
	w.own = &w.board.Processes[part.Index]
	if part.State != "" {
		w.runWhole()
	} else {
		w.runPack()
	}
}

// check ends the process, and so the run.
func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// postEvery is how often a worker reads and updates the board.
const postEvery = 50 * time.Millisecond

type worker struct {
	board.Part
	board *board.Board
	own   *board.Process
}

func (w *worker) follow(woken func()) { check(lockstep.Follow(&w.board.Clock, &w.own.Slot, woken)) }

func (w *worker) now() time.Duration { return w.board.Clock.Now() }

// at calls f at a time on the board's clock.
func (w *worker) at(t time.Duration, f func()) { time.AfterFunc(t-w.now(), f) }

// onceBegun calls f with the start of the steps.
func (w *worker) onceBegun(f func(began time.Duration)) {
	go func() {
		for w.board.Began.Time() == 0 {
			time.Sleep(postEvery)
		}
		f(w.board.Began.Time())
	}()
}

// sign has a device take in, each at its time, the removals for which it is the desk.
func (w *worker) sign(d *board.Device, began time.Duration, take func(bundle []byte) error) {
	for i, r := range w.Removals {
		if signed := &w.board.Removals[i].Signed; r.Desk == d.Index && signed.Time() == 0 {
			w.at(began+r.At, func() {
				signed.Mark(w.now())
				if err := take(r.Bundle); err != nil {
					check(fmt.Errorf("%s refused removal %d: %w", d.Name, i+1, err))
				}
			})
		}
	}
}

// see posts what a device's new view shows.
func (w *worker) see(d *board.Device, v *view.View) {
	now := w.now()
	if v.Leased(boardClock{}.Now()) && w.board.Leased[d.Index].Mark(now) {
		w.board.Leases.Add(1)
	}
	for i, r := range w.Removals {
		spread := &w.board.Removals[i]
		if spread.Signed.Time() == 0 {
			continue
		}
		if barred := &spread.Barred[d.Index]; barred.Time() == 0 && lists.Every(r.Keys, v.IsBarred) {
			barred.Mark(now)
		}
		if v.Position > w.Position+uint64(i) {
			spread.Accepted[d.Index].Mark(now)
		}
	}
}

// boardClock is Go's own clock, which in a worker is the board's. The system's would ask the kernel.
type boardClock struct{}

// booted is the same in every process, since none follows the clock yet.
var booted = time.Now()

func (boardClock) Now() clock.Time {
	now := time.Now()
	return clock.Time{Boot: now.Sub(booted) + time.Hour, Wall: now}
}

func (boardClock) Machine() clock.Machine { return clock.Machine{BootID: "swarm", Battery: true} }
