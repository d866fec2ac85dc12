package notify

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"qmesh/internal/core/view"
)

// A connection that is kept may die unseen, as when the machine gets a new address.
func TestEachPostHasAConnectionOfItsOwn(t *testing.T) {
	from := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { from <- r.Proto + " " + r.RemoteAddr }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	hook := Hook{url: server.URL, transport: server.Client().Transport}
	for range 2 {
		if err := hook.post(t.Context(), []Matter{matter("theft", true)}, postTimeout, false); err != nil {
			t.Fatal(err)
		}
	}
	if first, second := <-from, <-from; first == second || first[:6] != "HTTP/2" {
		t.Errorf("the posts came by %s and %s", first, second)
	}
}

func TestNoWordsHoldWhatNtfyTakesForALineBreak(t *testing.T) {
	for _, reason := range []string{`a\nb`, `a\\nb`, "a\nb"} {
		if got := words(view.Event{Detail: reason}); strings.Contains(got, `\n`) || !strings.HasSuffix(got, "nb") {
			t.Errorf("%q is posted as %q", reason, got)
		}
	}
}
