package main

import (
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"qmesh/internal/proof/lab"
)

// profile has a daemon that the lab chose write profiles of each phase. It is here so that no test's daemon carries the profiler.
func profile() {
	prefix := os.Getenv(lab.ProfileVariable)
	if prefix == "" {
		runtime.MemProfileRate = 0
		return
	}
	current := func() string {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(prefix), lab.PhaseFile)) // empty while it is being written
		return string(text)
	}
	go func() {
		for phase, next := current(), ""; phase != lab.LastPhase; phase = next {
			name := fmt.Sprintf("%s.%d.%s", prefix, os.Getpid(), url.PathEscape(phase))
			save(name+".cpu.pprof", func(w io.Writer) error {
				defer pprof.StopCPUProfile()
				err := pprof.StartCPUProfile(w)
				for next = phase; next == phase || next == ""; next = current() {
					time.Sleep(time.Second)
				}
				return err
			})
			save(name+".heap.pprof", pprof.WriteHeapProfile)
		}
	}()
}

func save(name string, write func(io.Writer) error) {
	file, err := os.Create(name)
	if err == nil {
		defer file.Close()
		err = write(file)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-lab:", err)
	}
}
