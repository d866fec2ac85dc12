package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
