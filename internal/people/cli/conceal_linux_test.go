package cli

import (
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestAWebhooksURLLeavesTheCommandLine(t *testing.T) {
	const url = "https://hook.example/a-secret-topic"
	last := os.Args[len(os.Args)-1]
	if last != "notify="+url {
		if out, err := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "notify="+url).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	u := upFlags{hooks: []string{strings.TrimPrefix(last, "notify="), url}}
	u.config.NotifyEvery = time.Minute
	hooks, err := u.webhooks(newApp(Env{}))
	if err != nil || !reflect.DeepEqual(hooks[0], hooks[1]) {
		t.Fatalf("it has the hooks %v (%v)", hooks, err)
	}
	if shown, err := os.ReadFile("/proc/self/cmdline"); err != nil || strings.Contains(string(shown), "a-secret-topic") {
		t.Errorf("other users see %q (%v)", shown, err)
	}
}
