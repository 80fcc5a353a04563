package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/procfs"
)

const (
	faultyPercent = 30
	pollInterval  = 400 * time.Millisecond
	// undeliveredMs is the delivery time of a block that a node lacks after one slot.
	undeliveredMs = math.MaxInt32
)

// result describes one phase at the correct nodes. Copies and delivery leave out the proposer.
type result struct {
	Phase          string
	Copies         float64
	P50Ms, P99Ms   int64
	DeliveredShare float64
	// CPUMs is for one node and block.
	CPUMs float64
	// PeakMemoryMiB is the highest sample of the mean anonymous memory of the correct nodes.
	PeakMemoryMiB int
	LoadAverage   float64
}

type process struct {
	command *exec.Cmd
	input   *json.Encoder
	output  *json.Decoder
}

type coordinator struct {
	options         options
	random          *rand.Rand
	processes       []process
	neighbours      [][]int
	correct, killed []int
	block           uint32
	peakMemoryMiB   int
}

func runCoordinator(o options) {
	runtime.LockOSThread() // Pdeathsig follows the thread that started the process.
	c := &coordinator{options: o, random: rand.New(rand.NewPCG(o.seed, 0))}
	for index := range o.nodeCount {
		p := startProcess(o, index)
		defer func() {
			_ = p.command.Process.Kill() // It fails only if the process has exited.
			_ = p.command.Wait()
		}()
		c.processes = append(c.processes, p)
	}
	c.correct = c.random.Perm(o.nodeCount)
	c.connectNodes()
	faultyCount := o.nodeCount * faultyPercent / 100
	faulty, survivors := c.correct[:faultyCount], c.correct[faultyCount:]
	for _, phase := range allPhases {
		if !slices.Contains(strings.Split(o.phases, ","), phase) {
			continue
		}
		switch phase {
		case "withholding":
			c.sendCommands(faulty, func(int) command { return command{Action: "withhold"} })
			c.correct = survivors
		case "silent":
			c.signalNodes(faulty, syscall.SIGSTOP)
			c.correct = survivors
		case "killed":
			c.signalNodes(faulty, syscall.SIGKILL)
			c.correct, c.killed = survivors, faulty
		}
		check(json.NewEncoder(os.Stdout).Encode(c.measurePhase(phase)))
	}
}

func startProcess(o options, index int) process {
	command := exec.Command(must(os.Executable()), append(os.Args[1:], fmt.Sprint("--node-index=", index))...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", fmt.Sprintf("GOMEMLIMIT=%dMiB", o.maxMemoryMiB*3/4/o.nodeCount))
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p := process{command, json.NewEncoder(must(command.StdinPipe())), json.NewDecoder(must(command.StdoutPipe()))}
	check(command.Start())
	return p
}

func (c *coordinator) signalNodes(indices []int, signal syscall.Signal) {
	for _, index := range indices {
		check(c.processes[index].command.Process.Signal(signal))
	}
}

func (c *coordinator) sendCommands(indices []int, buildCommand func(index int) command) map[int]report {
	for _, index := range indices {
		check(c.processes[index].input.Encode(buildCommand(index)))
	}
	reports := map[int]report{}
	for _, index := range indices {
		var r report
		check(c.processes[index].output.Decode(&r))
		reports[index] = r
	}
	return reports
}

func (c *coordinator) collectReports() map[int]report {
	return c.sendCommands(c.correct, func(int) command { return command{} })
}

func (c *coordinator) connectNodes() {
	reports := c.collectReports()
	sendPeers := func(action string, adjacency [][]int) {
		c.sendCommands(c.correct, func(index int) command {
			peers := map[int]peer.AddrInfo{}
			for _, other := range adjacency[index] {
				peers[other] = reports[other].Address
			}
			return command{Action: action, Peers: peers}
		})
	}
	var outbound [][]int
	outbound, c.neighbours = buildTopology(c.random, c.options.nodeCount)
	sendPeers("dial", outbound)
	sendPeers("open", c.neighbours)
	time.Sleep(slotDuration / 2) // The meshes settle in four heartbeats.
}

func (c *coordinator) measurePhase(phase string) result {
	c.peakMemoryMiB = 0
	before := c.collectReports()
	var delaysMs []int64
	for range c.options.blockCount {
		delaysMs = append(delaysMs, c.broadcastBlock()...)
	}
	var receivedBytes int64
	var cpuTime time.Duration
	for index, after := range c.collectReports() {
		receivedBytes += after.ReceivedBytes - before[index].ReceivedBytes
		cpuTime += after.CPUTime - before[index].CPUTime
	}
	slices.Sort(delaysMs)
	deliveredCount, _ := slices.BinarySearch(delaysMs, undeliveredMs)
	return result{
		Phase: phase, Copies: float64(receivedBytes) / float64(max(deliveredCount, 1)*c.options.blockBytes),
		P50Ms: delaysMs[len(delaysMs)/2], P99Ms: delaysMs[len(delaysMs)*99/100], DeliveredShare: float64(deliveredCount) / float64(len(delaysMs)),
		CPUMs: 1000 * cpuTime.Seconds() / float64(len(c.correct)*c.options.blockCount), PeakMemoryMiB: c.peakMemoryMiB,
		LoadAverage: must(must(procfs.NewDefaultFS()).LoadAvg()).Load1,
	}
}

// broadcastBlock returns the delivery time at each correct node but the proposer.
func (c *coordinator) broadcastBlock() (delaysMs []int64) {
	c.block++
	proposer, children := c.correct[c.random.IntN(len(c.correct))], make([][][]int, c.options.nodeCount)
	if c.options.scheme == "coded" {
		children = buildTrees(c.options, c.neighbours, proposer, c.killed)
	}
	c.sendCommands(c.correct, func(index int) command {
		return command{Action: "prepare", Block: c.block, Proposer: proposer, Children: children[index]}
	})
	start := time.Now()
	reports := c.sendCommands([]int{proposer}, func(int) command { return command{Action: "publish", Block: c.block} })
	deliveries := map[int]delivery{}
	for {
		for index, r := range reports {
			if d, isDelivered := r.Deliveries[c.block]; isDelivered && d.Time.Sub(start) <= slotDuration {
				deliveries[index] = d
			}
		}
		isOver := len(deliveries) == len(c.correct) || time.Since(start) > slotDuration+pollInterval
		c.checkMemory()
		time.Sleep(pollInterval) // After the last delivery, this lets duplicates arrive.
		if isOver {
			break
		}
		reports = c.collectReports()
	}
	for _, index := range c.correct {
		switch d, isDelivered := deliveries[index]; {
		case !isDelivered:
			delaysMs = append(delaysMs, undeliveredMs)
		case !bytes.Equal(d.Hash, deliveries[proposer].Hash):
			panic(fmt.Sprintf("node=%d delivered block=%d with hash=%x, expected %x", index, c.block, d.Hash, deliveries[proposer].Hash))
		case index != proposer:
			delaysMs = append(delaysMs, d.Time.Sub(start).Milliseconds())
		}
	}
	return delaysMs
}

func (c *coordinator) checkMemory() {
	totalMiB, correctMiB := 0, 0
	for index, p := range c.processes {
		memoryMiB := int(must(must(procfs.NewProc(p.command.Process.Pid)).NewStatus()).RssAnon >> 20)
		if totalMiB += memoryMiB; slices.Contains(c.correct, index) {
			correctMiB += memoryMiB
		}
	}
	c.peakMemoryMiB = max(c.peakMemoryMiB, correctMiB/len(c.correct))
	if totalMiB > c.options.maxMemoryMiB {
		panic(fmt.Sprintf("the nodes use %d MiB, expected at most max-memory-mib=%d", totalMiB, c.options.maxMemoryMiB))
	}
}
