// Command broadcast compares ways to broadcast a block among go-libp2p processes on loopback, with
// three emulated sites 80 ms apart and 1 Gbit/s for each node. It prints one JSON line for each phase.
// It needs Linux. journal/block-broadcast.md has the method and the results.
package main

import (
	"flag"
	"log"
	"slices"
	"strings"
	"time"
)

var (
	schemes = map[string]func(*node) scheme{
		"gossip": func(n *node) scheme { return gossipScheme{n} }, "pull": newPullScheme, "coded": newCodedScheme,
	}
	allPhases = []string{"cold", "healthy", "withholding", "silent", "killed"}
)

type options struct {
	scheme, phases                               string
	nodeIndex, nodeCount, blockBytes, blockCount int
	maxMemoryMiB, windowKiB                      int
	partKiB, maxOutstanding, slowSlots           int
	haveDelay, timeout                           time.Duration
	redundancy                                   float64
	isPushOnly                                   bool
	seed                                         uint64
}

func main() {
	var o options
	flag.StringVar(&o.scheme, "scheme", "pull", "gossip, pull or coded")
	flag.StringVar(&o.phases, "phases", "cold,healthy,silent,killed", "some of "+strings.Join(allPhases, ",")+", which run in that order")
	flag.IntVar(&o.nodeIndex, "node-index", -1, "run as this node; set by the coordinator")
	flag.IntVar(&o.nodeCount, "nodes", 100, "node processes")
	flag.IntVar(&o.blockBytes, "block-bytes", 260_000, "block size")
	flag.IntVar(&o.blockCount, "blocks", 4, "blocks in each phase")
	flag.IntVar(&o.maxMemoryMiB, "max-memory-mib", 11_000, "abort when the nodes' anonymous memory exceeds this")
	flag.IntVar(&o.windowKiB, "window-kib", 256, "initial yamux stream window")
	flag.IntVar(&o.partKiB, "part-kib", 128, "pull: part size")
	flag.IntVar(&o.maxOutstanding, "max-outstanding", 8, "pull: outstanding parts for each peer")
	flag.IntVar(&o.slowSlots, "slow-slots", 8, "pull: slots for which a peer is slow after a timeout")
	flag.DurationVar(&o.haveDelay, "have-delay", slotDuration/240, "pull: delay of a have for an incomplete block")
	flag.DurationVar(&o.timeout, "timeout", slotDuration/6, "request timeout")
	flag.Float64Var(&o.redundancy, "redundancy", 1.4, "coded: coded parts for each data part")
	flag.BoolVar(&o.isPushOnly, "push-only", false, "coded: never pull missing parts")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the topology, the proposers and the faulty nodes")
	flag.Parse()
	hasUnknownPhase := slices.ContainsFunc(strings.Split(o.phases, ","), func(phase string) bool { return !slices.Contains(allPhases, phase) })
	switch {
	case schemes[o.scheme] == nil || hasUnknownPhase:
		log.Fatalf("scheme=%q and phases=%q, expected names that --help lists", o.scheme, o.phases)
	case o.nodeCount < 4 || o.blockBytes < 10_000 || o.blockCount < 1 || o.redundancy <= 1 || o.redundancy > 2:
		log.Fatalf("nodes=%d, block-bytes=%d, blocks=%d and redundancy=%g, expected at least 4, 10000 and 1, and a value in (1, 2]", o.nodeCount, o.blockBytes, o.blockCount, o.redundancy)
	case o.nodeIndex >= 0:
		runNode(o)
	default:
		runCoordinator(o)
	}
}

// check panics, so that the coordinator's deferred calls stop its nodes.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
