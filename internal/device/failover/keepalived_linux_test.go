package failover

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
)

func TestKeepalivedIsToldToLeaveBFDAloneOnlyIfItHasIt(t *testing.T) {
	for build, script := range map[string]string{
		"with BFD":    `case "$*" in *--version*) exit 0;; *--no_bfd*) exit 7;; esac`,
		"without BFD": `case "$*" in *--no_bfd*) exit 1;; *) exit 7;; esac`,
	} {
		program := filepath.Join(t.TempDir(), "keepalived")
		if err := os.WriteFile(program, []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		running, err := start(program, []api.SharedAddress{{Address: netip.MustParseAddr("192.0.2.2"), Link: "none"}}, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		<-running.(*keepalived).ended
		if err := running.prioritise(1); !strings.HasSuffix(err.Error(), "exit status 7") {
			t.Errorf("a build %s did not start: %v", build, err)
		}
		running.stop()
	}
}

func TestOnlyItsOwnUserCanKeepTheServiceFromStarting(t *testing.T) {
	state := t.TempDir()
	t.Setenv("PATH", state)
	for _, name := range []string{"keepalived", store.IdentityFile} {
		if err := os.WriteFile(filepath.Join(state, name), nil, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if squatter, err := net.Listen("unix", "@qmesh-failover"); err == nil { // or else it is taken already
		defer squatter.Close()
	}
	ended, end := context.WithCancel(t.Context())
	end()
	if err := Run(ended, state, io.Discard); err != nil {
		t.Fatal(err)
	}
	first, err := runAlone(state)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if Run(ended, state, io.Discard) == nil {
		t.Error("a second service has started")
	}
}
