package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
)

// settingHasHeldLog records that the log of held transfers was created, so that its loss is noticed.
const settingHasHeldLog = "has_held_log"

// AddRemedy appends to an error about damaged data what the operator must do (NODE-STORE-3).
func AddRemedy(err error, dataDirectory string) error {
	switch {
	case !errors.Is(err, durable.ErrDamaged):
		return err
	case errors.Is(err, heldlog.ErrUnusable):
		return fmt.Errorf("%w (NODE-STORE-3; move datadir=%s away, start the node, and have its banks run `puddlewick transfer resume`)", err, dataDirectory)
	}
	return fmt.Errorf("%w (NODE-STORE-3; to resync, delete everything in datadir=%s except the file client and the directory held)", err, dataDirectory)
}

// isDamage reports damaged data or an unreadable file. A shortage of descriptors or memory says nothing about the file.
func isDamage(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	isShortage := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
	return errors.Is(err, durable.ErrDamaged) || errors.Is(err, store.ErrDatabaseRead) || isFileError && !isShortage
}

// ExitOnDamage ends the process if a read for a caller or a peer has found damage (NODE-STORE-3).
func (n *Node) ExitOnDamage(err error) {
	if isDamage(err) {
		n.Exit(err)
	}
}

func (n *Node) openHeldLog() error {
	directory := filepath.Join(n.Options.DataDirectory, store.HeldDirectoryName)
	isExpected, settingErr := loadSetting[bool](n, settingHasHeldLog)
	exists, err := heldlog.Exists(directory)
	if err := cmp.Or(settingErr, err); err != nil {
		return err
	}
	if isExpected && !exists {
		return fmt.Errorf("%w: %s has no readable volume", heldlog.ErrLost, directory)
	}
	n.heldLog, err = heldlog.Open(directory)
	if err != nil || isExpected {
		return err
	}
	return cmp.Or(n.store.PutSetting(settingHasHeldLog, new(true)), n.store.Sync())
}
