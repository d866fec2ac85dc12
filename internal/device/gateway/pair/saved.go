package pair

import (
	"encoding/json"
	"path/filepath"

	"qmesh/internal/base/store"
)

// A whereabouts says whether a member of a pair is on the pair's LAN. Another LAN with the same numbers has other machines.
type whereabouts string

const (
	unpaired whereabouts = ""
	// lone is for a promoted gateway that carries its subnets and shares no address. It may found a new pair.
	lone whereabouts = "lone\n"
	home whereabouts = "home\n"
	away whereabouts = "away\n"

	whereaboutsFile, landmarksFile, custodyFile = "pair", "pair-lan", "pair-keys"
	habitsFile                                  = "pair-dials"
)

// A place is what outlasts a restart.
type place struct {
	where whereabouts
	// landmarks were heard at home. The map is immutable.
	landmarks Landmarks
	// unread means that the files may say otherwise, and so must not be written over.
	unread bool
}

// SaveHome records an operator's word that the machine with a state directory is on its pair's LAN. A daemon reads that when it starts.
func SaveHome(dir string) error {
	defer store.ShareOwner(dir, filepath.Join(dir, whereaboutsFile))
	defer store.ShareOwner(dir, filepath.Join(dir, landmarksFile))
	return place{where: home}.save(dir)
}

// loadPlace takes a machine that cannot read its files to be away.
func loadPlace(dir string) (p place) {
	if dir == "" {
		return p
	}
	data, err := store.ReadFile(filepath.Join(dir, whereaboutsFile))
	p.where = whereabouts(data)
	if data != nil && err == nil {
		data, err = store.ReadFile(filepath.Join(dir, landmarksFile))
	}
	if err != nil {
		return place{where: away, unread: true}
	}
	if data != nil {
		err = json.Unmarshal(data, &p.landmarks)
	}
	if err != nil {
		return place{where: away}
	}
	return p
}

// save puts the verdict first, since a machine that is away has forgotten its landmarks.
func (p place) save(dir string) error {
	if p.unread {
		return nil
	}
	if err := store.WriteFile(filepath.Join(dir, whereaboutsFile), []byte(p.where)); err != nil {
		return err
	}
	data, _ := json.Marshal(p.landmarks) // it never fails for these types
	return store.WriteFile(filepath.Join(dir, landmarksFile), data)
}

// loadMap takes a file that it cannot read for a lost one.
func loadMap[M custody | habits](dir, name string) (c M) {
	if dir == "" {
		return nil
	}
	data, err := store.ReadFile(filepath.Join(dir, name))
	if err != nil || json.Unmarshal(data, &c) != nil {
		return nil
	}
	return c
}

func saveMap[M custody | habits](dir, name string, c M) error {
	if c == nil {
		return nil
	}
	data, _ := json.Marshal(c) // it never fails for these types
	return store.WriteFile(filepath.Join(dir, name), data)
}
