// Package browser lets tests drive the console and the approval page in headless Chromium.
package browser

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"
)

// A Tab is one page. Its methods fail the test on any error.
type Tab struct {
	t             testing.TB
	ctx           context.Context
	authenticator webauthn.AuthenticatorID
}

// Open starts a browser that can reach only loopback, or skips the test if there is none.
func Open(t testing.TB, more ...chromedp.ExecAllocatorOption) *Tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	scratch, err := os.MkdirTemp("", "browser") // a test's own is too long for a socket's name
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(scratch) }) // a browser that is killed leaves its files
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Env("TMPDIR="+scratch), chromedp.WindowSize(1200, 960),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true))
	ctx, stopTimer := context.WithTimeout(context.Background(), 4*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser(); stopTimer() })
	return &Tab{t: t, ctx: ctx}
}

// OpenPhone is Open at a phone's size, with an authenticator that holds passkeys. Names under .test
// lead to loopback, and it trusts the certificates whose keys have the given base64 SHA-256 hashes.
func OpenPhone(t testing.TB, trusted ...string) *Tab {
	b := Open(t, chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1, MAP localhost 127.0.0.1, MAP * ~NOTFOUND"),
		chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(trusted, ",")))
	b.Do(chromedp.EmulateViewport(390, 844, chromedp.EmulateScale(2)))
	_, enabling := chromedp.Call(b.ctx, webauthn.Enable, webauthn.EnableParams{})
	added, adding := chromedp.Call(b.ctx, webauthn.AddVirtualAuthenticator, webauthn.AddVirtualAuthenticatorParams{Options: &webauthn.VirtualAuthenticatorOptions{
		Protocol: webauthn.AuthenticatorProtocolCtap2, Ctap2version: webauthn.Ctap2versionCtap21, Transport: webauthn.AuthenticatorTransportInternal,
		HasResidentKey: true, HasUserVerification: true, HasPrf: true, AutomaticPresenceSimulation: true, IsUserVerified: true,
	}})
	if err := errors.Join(enabling, adding); err != nil {
		t.Fatal(err)
	}
	b.authenticator = added.AuthenticatorID
	return b
}

// Recognise says whether a phone's authenticator takes the next fingers for its owner's.
func (b *Tab) Recognise(owner bool) {
	b.t.Helper()
	if _, err := chromedp.Call(b.ctx, webauthn.SetUserVerified, webauthn.SetUserVerifiedParams{AuthenticatorID: b.authenticator, IsUserVerified: owner}); err != nil {
		b.t.Fatal(err)
	}
}

// InZone has the tab keep the time of a zone such as America/Bogota.
func (b *Tab) InZone(zone string) {
	b.t.Helper()
	if _, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: zone}); err != nil {
		b.t.Fatal(err)
	}
}

// Type fills in the field with the given placeholder.
func (b *Tab) Type(placeholder, text string) {
	b.t.Helper()
	field := fmt.Sprintf(`input[placeholder=%q]`, placeholder)
	b.Do(chromedp.Focus(field))
	Read(b, chromedp.Evaluate[string](`document.activeElement.value = ""`))
	b.Do(chromedp.SendKeys(field, text))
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

// Click presses the first link, button or summary whose text is the given one, or for a device starts with it, as soon as a finger could.
func (b *Tab) Click(text string) {
	b.t.Helper()
	b.until("let "+text+" be pressed", func() bool {
		return Read(b, chromedp.Evaluate[bool](fmt.Sprintf(`[...document.querySelectorAll("a, button, summary")].some((button) => {
			if (button.disabled || (button.matches(".device") ? button.firstChild : button).textContent !== %q) return false;
			button.scrollIntoView({block: "center"});
			const {x, y, width, height} = button.getBoundingClientRect();
			return button.contains(document.elementFromPoint(x + width / 2, y + height / 2)) && (button.click(), true);
		})`, text)))
	})
}

// Text returns what the page shows.
func (b *Tab) Text() string {
	b.t.Helper()
	return Read(b, chromedp.Evaluate[string]("document.body.innerText"))
}

func (b *Tab) until(what string, so func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !so(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("the page does not %s:\n%.2000s", what, b.Text())
		}
	}
}

// See waits until the page shows each of the texts.
func (b *Tab) See(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until(fmt.Sprintf("show %q", text), func() bool { return strings.Contains(b.Text(), text) })
	}
}

// Miss waits until the page shows none of the texts.
func (b *Tab) Miss(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until(fmt.Sprintf("lose %q", text), func() bool { return !strings.Contains(b.Text(), text) })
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
