package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/device/notify"
)

func TestAWebhooksURLNeedNotBeOnTheCommandLine(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhook")
	if err := os.WriteFile(file, []byte("\ufeffhttps://user:secret@sms.example/send\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	u := upFlags{hooks: []string{file}}
	u.config.NotifyEvery = time.Minute
	if hooks, err := u.webhooks(new(app)); err != nil || hooks[0].Host() != "sms.example" {
		t.Fatalf("%v, %v", hooks, err)
	}
}

func TestOnlyAMissingFileOfAWebhookLetsTheDaemonStart(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "webhook")
	for target, starts := range map[string]bool{missing: true, "ntfy.example/secret": false} {
		var said strings.Builder
		u := upFlags{hooks: []string{target}}
		u.config.NotifyEvery = time.Minute
		hooks, err := u.webhooks(newApp(Env{Stderr: &said}))
		warned := len(hooks) == 1 && strings.Contains(notify.New(hooks, 0, nil)[0].Warning(), target)
		if (err == nil) != starts || warned != starts || strings.Contains(fmt.Sprint(err, &said), "secret") {
			t.Errorf("%s gave %v and %v, and it said %q", target, hooks, err, said.String())
		}
	}
}
