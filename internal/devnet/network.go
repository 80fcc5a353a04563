// Package devnet creates development networks and controls their processes. Nothing restarts a
// process automatically. All state is in the directory, so several programs can control one network.
package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// Target names one process.
type Target struct {
	Index   int
	Process devnetdir.Process
}

// String returns a name such as "node 3".
func (t Target) String() string { return fmt.Sprintf("%s %d", t.Process, t.Index) }

// RunOptions says how this program starts processes.
type RunOptions struct {
	// BinDirectory holds the programs. If empty, see FindProgram.
	BinDirectory string
	// IsDetached lets the processes outlive this program. Otherwise, on Linux, they die with it.
	IsDetached        bool
	SkipResourceCheck bool
	// OmittedNodes has the indices of the nodes of which StartAll starts only the signer.
	OmittedNodes []int
	// NiceIncrement lowers the processes' priority below this program's.
	NiceIncrement int
	// OnExit, if not nil, is called from any goroutine for each exit of a process that this
	// Network started, whatever the cause. The call may come after Kill or Stop has returned.
	OnExit func(Target, *os.ProcessState)
}

// Network controls the processes of a devnet directory. It is safe for concurrent use.
type Network struct {
	options   RunOptions
	directory atomic.Pointer[devnetdir.Directory]
}

// Open opens an existing devnet. The error wraps fs.ErrNotExist if path holds none.
func Open(path string, options RunOptions) (*Network, error) {
	directory, err := devnetdir.Open(path)
	if err != nil {
		return nil, err
	}
	network := &Network{options: options}
	network.directory.Store(directory)
	return network, nil
}

// GetDirectory returns the layout, the keys and the manifest as of this Network's latest change or
// Refresh. The caller must not modify it.
func (n *Network) GetDirectory() *devnetdir.Directory { return n.directory.Load() }

// updateDirectory applies change to the current manifest under the directory's lock, records the pids of the
// running processes, and saves it if it differs. If change fails, only the pids are saved.
func (n *Network) updateDirectory(change func(*devnetdir.Directory) error) error {
	path := n.GetDirectory().Path
	lock := flock.New(filepath.Join(path, "devnet.lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	defer lock.Close()
	saved, err := devnetdir.Open(path)
	if err != nil {
		return err
	}
	directory := saved.Clone()
	changeErr := change(directory)
	if changeErr != nil {
		directory = saved.Clone()
	}
	err = recordPIDs(directory)
	if err == nil && !reflect.DeepEqual(directory.Manifest, saved.Manifest) {
		err = WriteManifest(directory)
	}
	if err == nil {
		n.directory.Store(directory)
	}
	return errors.Join(changeErr, err)
}

func recordPIDs(directory *devnetdir.Directory) error {
	for _, target := range listTargets(listLocalNodes(directory)...) {
		pid, err := readLivePID(GetPIDPath(directory, target))
		if err != nil {
			return err
		}
		node := &directory.Nodes[target.Index]
		node.Datadir = directory.GetDataPath(target.Index, devnetdir.NodeProcess)
		field := &node.PID
		if target.Process == devnetdir.SignerProcess {
			field = &node.SignerPID
		}
		*field = nil
		if pid != 0 {
			*field = &pid
		}
	}
	return nil
}

// Refresh reads what other programs changed, and removes the pids of exited processes from the manifest.
func (n *Network) Refresh() error {
	return n.updateDirectory(func(*devnetdir.Directory) error { return nil })
}

// SetDirectories moves where later starts keep data and logs. An empty path changes nothing.
func (n *Network) SetDirectories(dataDirectory, logDirectory string) error {
	return n.updateDirectory(func(directory *devnetdir.Directory) (err error) {
		if dataDirectory != "" {
			directory.DataDirectory, err = filepath.Abs(dataDirectory)
		}
		if logDirectory != "" && err == nil {
			directory.LogDirectory, err = filepath.Abs(logDirectory)
		}
		return err
	})
}

// GetTargets returns the node process and, if it has one, the signer of each index.
func (n *Network) GetTargets(indices ...int) ([]Target, error) {
	directory := n.GetDirectory()
	var targets []Target
	for _, index := range indices {
		if err := checkTarget(directory, Target{index, devnetdir.NodeProcess}); err != nil {
			return nil, err
		}
		targets = append(targets, listTargets(directory.Nodes[index])...)
	}
	return targets, nil
}

// GetPID returns the pid of a running or paused process, and 0 for any other.
func (n *Network) GetPID(target Target) (int, error) {
	return readLivePID(GetPIDPath(n.GetDirectory(), target))
}

func listTargets(nodes ...devnetdir.Node) (targets []Target) {
	for _, node := range nodes {
		targets = append(targets, Target{node.Index, devnetdir.NodeProcess})
		if node.GroupID != nil {
			targets = append(targets, Target{node.Index, devnetdir.SignerProcess})
		}
	}
	return targets
}

// listLocalNodes returns the nodes that run on this machine.
func listLocalNodes(directory *devnetdir.Directory) []devnetdir.Node {
	return slices.DeleteFunc(slices.Clone(directory.Nodes), func(node devnetdir.Node) bool { return !directory.IsLocal(node) })
}

func checkTarget(directory *devnetdir.Directory, target Target) error {
	if target.Index < 0 || target.Index >= len(directory.Nodes) {
		return fmt.Errorf("node=%d, expected 0 to %d", target.Index, len(directory.Nodes)-1)
	}
	node := directory.Nodes[target.Index]
	if !directory.IsLocal(node) {
		return fmt.Errorf("node=%d runs on host %s, not from %s", target.Index, node.Host, directory.Path)
	}
	if !slices.Contains(listTargets(node), target) {
		return fmt.Errorf("node=%d has no %s process", target.Index, target.Process)
	}
	return nil
}

// GetPIDPath returns the file that holds the pid of a process's latest instance.
func GetPIDPath(directory *devnetdir.Directory, target Target) string {
	return filepath.Join(directory.GetNodePath(target.Index), string(target.Process)+".pid")
}
