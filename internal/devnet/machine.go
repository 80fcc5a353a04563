package devnet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// FindProgram returns the path of a program in binDirectory or, if that is empty, beside this
// executable or on PATH.
func FindProgram(binDirectory, name string) (string, error) {
	if binDirectory != "" {
		path, err := filepath.Abs(filepath.Join(binDirectory, name))
		if err != nil {
			return "", err
		}
		return exec.LookPath(path)
	}
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(executable), name), name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("program %s is neither in %s nor on PATH; `make build` writes it", name, filepath.Dir(executable))
}

func getProgramName(directory *devnetdir.Directory, node devnetdir.Node, process devnetdir.Process) string {
	name := node.Client
	if process == devnetdir.SignerProcess {
		name = "puddlewick-signer"
	}
	if directory.UsesFaultBuilds {
		name += "-faults"
	}
	return name
}

// resources is what a machine has free.
type resources struct {
	coreCount   int
	memoryBytes uint64
}

// checkMachine fails if a program is missing or the machine is too small to start newNodes.
func (o RunOptions) checkMachine(directory *devnetdir.Directory, config types.Config, newNodes []devnetdir.Node) error {
	for _, node := range newNodes {
		for _, target := range listTargets(node) {
			if _, err := FindProgram(o.BinDirectory, getProgramName(directory, node, target.Process)); err != nil {
				return err
			}
		}
	}
	if o.SkipResourceCheck {
		return nil
	}
	memoryBytes, err := getAvailableMemory()
	if err != nil {
		return fmt.Errorf("read the available memory: %w", err)
	}
	return checkResources(directory, config, max(len(newNodes)-len(o.OmittedNodes), 0), resources{coreCount: runtime.NumCPU(), memoryBytes: memoryBytes})
}

// checkResources compares the machine with estimates for an idle network (journal/devnet-processes.md).
func checkResources(directory *devnetdir.Directory, config types.Config, newNodeCount int, available resources) error {
	const advice = "; --skip-resource-check starts it anyway"
	bytesPerNode := 60<<20 + 130*(directory.AccountCount+directory.ValidatorCount)
	if neededBytes := uint64(newNodeCount) * bytesPerNode; neededBytes > available.memoryBytes {
		return fmt.Errorf("this machine is too small: %d nodes with accounts=%d need about %d MiB of memory, and %d MiB are available, enough for %d nodes"+advice,
			newNodeCount, directory.AccountCount, neededBytes>>20, available.memoryBytes>>20, available.memoryBytes/bytesPerNode)
	}
	localNodeCount := len(listLocalNodes(directory))
	cpuMsPerSlot := float64(localNodeCount) * (20 + 0.07*float64(len(directory.Nodes)))
	if neededCores := cpuMsPerSlot / float64(config.SlotDurationMs); neededCores > float64(available.coreCount) {
		return fmt.Errorf(
			"this machine is too small: %d nodes with slot-duration=%dms need about %.1f cores, and it has %d; use fewer nodes or slots of at least %.0fms"+advice,
			localNodeCount, config.SlotDurationMs, neededCores, available.coreCount, 1+cpuMsPerSlot/float64(available.coreCount))
	}
	return nil
}

// estimateStartupTime bounds the time to hash the genesis, write the files, and start and connect every process.
func estimateStartupTime(options Options) time.Duration {
	hashingTime := time.Duration(options.AccountCount+options.ValidatorCount) * 3 * time.Microsecond
	cpuTime := time.Duration(options.NodeCount) * (600*time.Millisecond + time.Duration(options.NodeCount)*time.Millisecond + hashingTime)
	return 2*time.Second + 3*hashingTime + cpuTime/time.Duration(runtime.NumCPU())
}

// getThreadCount returns GOMAXPROCS for one of nodeCount nodes. The runtime's default, every core,
// makes hundreds of processes spend their time in the scheduler and the collector.
func getThreadCount(nodeCount, coreCount int) int {
	return min((2*coreCount+nodeCount-1)/nodeCount, coreCount)
}
