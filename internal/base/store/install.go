package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const stagePrefix = ".new-"

func (id *Identity) stage(dir string) string {
	return filepath.Join(dir, stagePrefix+id.Key().Public().Short())
}

// Install is Create for a device that starts with a database, which fill makes in
// a state directory of its own. A crash leaves no device or a whole one: the
// identity's arrival in dir decides, and LoadIdentity finishes what follows it.
func (id *Identity) Install(dir string, fill func(stage string) error) error {
	if err := makeRoom(dir); err != nil {
		return err
	}
	stage := id.stage(dir)
	err := id.Create(stage)
	if err == nil {
		err = fill(stage)
	}
	if err == nil {
		err = claim(filepath.Join(stage, IdentityFile), filepath.Join(dir, IdentityFile))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(stage))
	}
	return id.finishInstall(dir)
}

// finishInstall also clears away the attempts that never became a device.
func (id *Identity) finishInstall(dir string) error {
	if _, err := os.Stat(id.stage(dir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := SyncDir(dir); err != nil {
		return err
	}
	err := rename(filepath.Join(id.stage(dir), DatabaseFile), filepath.Join(dir, DatabaseFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := SyncDir(dir); err != nil {
		return err
	}
	stages, err := fs.Glob(os.DirFS(dir), stagePrefix+"*")
	for _, stage := range stages {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, stage)))
	}
	return err
}
