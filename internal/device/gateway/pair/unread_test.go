package pair

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAPlaceThatCouldNotBeReadIsNotWrittenOver(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, landmarksFile)
	err := errors.Join(SaveHome(dir), os.Rename(name, name+".aside"), os.Mkdir(name, 0o700))
	unread := loadPlace(dir)
	err = errors.Join(err, os.Remove(name), os.Rename(name+".aside", name), unread.save(dir))
	if again := loadPlace(dir); err != nil || unread.where != away || again.where != home {
		t.Errorf("it was %q, and is then %q: %v", unread.where, again.where, err)
	}
}
