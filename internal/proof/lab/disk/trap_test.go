package disk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestATrapHoldsEachStepBeforeItIsMade(t *testing.T) {
	want := []WriteStep{{"create", "a"}, {"write", "a"}, {"link", "b"}, {"sync", "b"}, {"remove", "a"}}
	for n, files := range []string{"b=text", "", "a=", "a=text", "a=textb=text", "a=textb=text"} {
		dir := t.TempDir()
		trap, err := NewTrap(dir)
		if errors.Is(err, ErrNoTrap) {
			t.Skip(err)
		}
		defer trap.Close()
		sprung := trap.Set(n)
		cmd := exec.Command("sh", "-ec", `printf text >"$0/a"; ln "$0/a" "$0/b"; sync "$0/b"; rm "$0/a"`, dir)
		if err := trap.Start(cmd); err != nil {
			t.Fatal(err)
		}
		if n > 0 {
			<-sprung
			trap.Kill()
		}
		if err := cmd.Wait(); (err != nil) != (n > 0) {
			t.Fatalf("held at step %d, it ended with %v", n, err)
		}
		var found string
		for _, name := range []string{"a", "b"} {
			if text, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
				found += name + "=" + string(text)
			}
		}
		if steps, _ := trap.Release(); found != files || n == 0 && !slices.Equal(steps, want) {
			t.Errorf("held at step %d of %v, it left %q", n, steps, found)
		}
	}
}
