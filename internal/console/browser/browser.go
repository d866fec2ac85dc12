// Package browser lets tests drive the console in headless Chromium.
package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// A Tab is one page. Its methods fail the test on any error.
type Tab struct {
	t   testing.TB
	ctx context.Context
}

// Open starts a browser that can reach only loopback, or skips the test if there is none.
func Open(t testing.TB) *Tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1200, 960),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true))
	ctx, stopTimer := context.WithTimeout(context.Background(), 2*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser(); stopTimer() })
	return &Tab{t, ctx}
}

// Do runs actions in order.
func (b *Tab) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// Read runs an action that has a result.
func Read[T any](b *Tab, action chromedp.Action[T]) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return v
}

// Go follows a link.
func (b *Tab) Go(url string) { b.t.Helper(); b.Do(chromedp.Navigate(url)) }

// Click presses the link or button with the given text.
func (b *Tab) Click(text string) {
	b.t.Helper()
	b.Do(chromedp.Click(fmt.Sprintf(`//*[self::a or self::button][.=%q][not(ancestor::*[@hidden])]`, text)))
}

// See waits until the page shows each of the texts.
func (b *Tab) See(texts ...string) {
	b.t.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for _, text := range texts {
		for shown := ""; !strings.Contains(shown, text); time.Sleep(2 * time.Millisecond) {
			if time.Now().After(deadline) {
				b.t.Fatalf("the page does not show %q:\n%.2000s", text, shown)
			}
			shown = Read(b, chromedp.Evaluate[string]("document.body.innerText"))
		}
	}
}

// Shoot saves a screenshot into $QMESH_SCREENSHOTS, if that is set.
func (b *Tab) Shoot(name string) {
	b.t.Helper()
	if dir := os.Getenv("QMESH_SCREENSHOTS"); dir != "" {
		png := Read(b, chromedp.CaptureScreenshot())
		if err := os.WriteFile(filepath.Join(dir, name+".png"), png, 0o600); err != nil {
			b.t.Fatal(err)
		}
	}
}
