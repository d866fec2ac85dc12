package rig

import (
	"io"
	"net"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/internal/people/console/browser"
	ns "qmesh/internal/proof/netnstest"
)

// OpenStaffPage waits for a host's stand-in for a browser to write a link into a file, and opens that in a real one.
func OpenStaffPage(t *testing.T, h *ns.Host, file string) *browser.Tab {
	t.Helper()
	var link *url.URL
	ns.Eventually(t, "the page's link", func() error {
		text, err := h.Try("grep", "-o", "http://127.0.0.1:[0-9]*/#token=[A-Z0-9]*", file)
		if err == nil {
			link, err = url.Parse(strings.TrimSpace(text))
		}
		return err
	})
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	go forward(l, h, link.Host)
	link.Host = l.Addr().String()
	tab := browser.Open(t)
	tab.Go(link.String())
	return tab
}

// forward lets the browser reach a host's loopback.
func forward(l net.Listener, h *ns.Host, address string) {
	for near, err := l.Accept(); err == nil; near, err = l.Accept() {
		go func() {
			defer near.Close()
			if far, err := h.Dial("tcp", address, time.Minute); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				_, _ = io.Copy(near, far)
			}
		}()
	}
}

// ReportOnPage finds a device by some text, and reports it.
func ReportOnPage(tab *browser.Tab, text, device, reason string) {
	tab.Type("Name", text)
	tab.Click("Find")
	tab.See("Choose the device")
	tab.Shoot("staff-found")
	tab.Click(device)
	tab.Type("Taken from the front desk", reason)
	tab.Shoot("staff-report")
	tab.Click("Report it to the admins")
	tab.See("You have reported " + device)
}

// PasteOnPage enters a text message.
func PasteOnPage(tab *browser.Tab, message string) {
	browser.Read(tab, chromedp.Evaluate[string](`document.getElementById("message").value = `+strconv.Quote(message)))
	tab.Click("Enter the removal")
}
