package osdns

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// find returns a pattern's group in one of the project's files.
func find(t *testing.T, file, pattern string) string {
	t.Helper()
	text, err := os.ReadFile("../../../../" + file)
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s lacks %s: %v", file, pattern, err)
	}
	return string(match[1])
}

func TestThePackageGrantsTheSameUnderOldAndNewPolkit(t *testing.T) {
	const contents = "packaging/deb/nfpm.yaml"
	rules := find(t, contents, `src: (\S+), dst: /usr/share/polkit-1/rules.d/`)
	old := find(t, contents, `src: (\S+), dst: /var/lib/polkit-1/localauthority/10-vendor.d/\S+\.pkla`)
	want := []string{find(t, rules, `"(org.freedesktop.network1\S+)"`)}
	for name := range strings.SplitSeq(find(t, rules, `needed = \["(.*)"\]`), `", "`) {
		want = append(want, "org.freedesktop.resolve1."+name)
	}
	if got := strings.Split(find(t, old, `Identity=unix-user:qmesh\nAction=(.*)\nResultAny=yes`), ";"); !slices.Equal(got, want) {
		t.Errorf("polkit 0.105 allows %v, and later ones %v", got, want)
	}
}
