package failover

import (
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
