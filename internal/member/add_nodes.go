package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/keys"
)

// AddNodes generates the keys of more nodes, and rewrites the contribution.
func (d *Directory) AddNodes(options NodeOptions) error {
	if err := d.checkNewNodes(options); err != nil {
		return err
	}
	// Without the lock, the keys of a concurrent call would look like those of an interrupted one.
	return d.updateContribution(func() error {
		for offset := range options.Specs {
			if err := d.moveUnlistedNode(d.GetNodePath(len(d.Contribution.Nodes) + offset)); err != nil {
				return err
			}
		}
		return d.generateNodes(options)
	})
}

// updateContribution runs update under the directory's lock, unless nodes were added since d was opened.
func (d *Directory) updateContribution(update func() error) error {
	lock := flock.New(d.Path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isLocked, err := lock.TryLock()
	if err != nil {
		return err
	}
	current, err := genesis.ReadContribution(d.GetContributionPath())
	if err != nil {
		return err
	}
	if !isLocked || len(current.Nodes) != len(d.Contribution.Nodes) {
		return fmt.Errorf("another command is adding nodes to %s; run this one again", d.Path)
	}
	return update()
}

// moveUnlistedNode frees the path of a node that the contribution lacks. It deletes no key, because
// the contribution may be an old copy, and the key group registered.
func (d *Directory) moveUnlistedNode(nodePath string) error {
	for _, name := range []string{nodeconfig.NodeFileName, nodeconfig.NodeCredentialFileName, nodeconfig.SignerFileName, nodeconfig.SignerCredentialFileName} {
		if isPresent(filepath.Join(nodePath, name)) {
			return fmt.Errorf("%s has %s, but %s does not list that node; restore the current contribution, or move the directory away if the node is retired",
				nodePath, name, d.GetContributionPath())
		}
	}
	if !isPresent(filepath.Join(nodePath, nodeconfig.NodeKeyFileName)) { // generateNode writes that file first.
		return nil
	}
	parentPath, err := os.MkdirTemp(d.Path, "unlisted-")
	if err != nil {
		return err
	}
	if err := os.Rename(nodePath, filepath.Join(parentPath, filepath.Base(nodePath))); err != nil {
		return err
	}
	d.UnlistedPaths = append(d.UnlistedPaths, parentPath)
	return errors.Join(keys.SyncDirectory(parentPath), keys.SyncDirectory(d.Path))
}
