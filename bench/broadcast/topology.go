package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	targetPeers = 10
	memberCount = 40
	subnetCount = 16
	// edgeReuseCost is the cost of an edge that carries every part. It spreads a node's parts over its peers.
	edgeReuseCost = 400 * time.Millisecond
)

// buildTopology follows NET-PEERS-2: each node dials 10 others, half of them in its subnet if it has that many.
func buildTopology(random *rand.Rand, nodeCount int) (outbound, neighbours [][]int) {
	outbound, neighbours = make([][]int, nodeCount), make([][]int, nodeCount)
	for from := range nodeCount {
		for _, limit := range []int{targetPeers / 2, targetPeers} {
			for _, to := range random.Perm(nodeCount) {
				isEligible := limit == targetPeers || from%memberCount%subnetCount == to%memberCount%subnetCount
				if isEligible && len(outbound[from]) < limit && to != from && !slices.Contains(neighbours[from], to) {
					outbound[from], neighbours[from], neighbours[to] = append(outbound[from], to), append(neighbours[from], to), append(neighbours[to], from)
				}
			}
		}
	}
	return outbound, neighbours
}

// buildTrees returns children[node][part] for the coded scheme. Each tree grows by the edge with the
// earliest arrival, given the delay, the sender's earlier uploads and the edge's earlier use.
func buildTrees(o options, neighbours [][]int, proposer int, excluded []int) (children [][][]int) {
	dataCount, totalCount := countCodedParts(o)
	partDuration := time.Duration(o.blockBytes/dataCount) * byteDuration
	children = make([][][]int, len(neighbours))
	uploadCosts, edgeCosts := make([]time.Duration, len(neighbours)), make([][]time.Duration, len(neighbours))
	for index := range neighbours {
		children[index], edgeCosts[index] = make([][]int, totalCount), make([]time.Duration, len(neighbours))
	}
	for part := range totalCount {
		reached, arrivals, isClosed := []int{proposer}, make([]time.Duration, len(neighbours)), make([]bool, len(neighbours))
		for _, index := range slices.Concat(reached, excluded) {
			isClosed[index] = true
		}
		for {
			parent, child, bestCost := -1, -1, time.Duration(0)
			for _, from := range reached {
				for _, to := range neighbours[from] {
					if isClosed[to] {
						continue
					}
					if cost := arrivals[from] + getOneWayDelay(from%siteCount, to%siteCount) + uploadCosts[from] + edgeCosts[from][to]; parent < 0 || cost < bestCost {
						parent, child, bestCost = from, to, cost
					}
				}
			}
			if parent < 0 {
				break
			}
			reached, isClosed[child], children[parent][part] = append(reached, child), true, append(children[parent][part], child)
			arrivals[child] = arrivals[parent] + getOneWayDelay(parent%siteCount, child%siteCount) + time.Duration(len(children[parent][part]))*partDuration
			uploadCosts[parent] += partDuration
			if parent != proposer { // The proposer is known to be up.
				edgeCosts[parent][child] += edgeReuseCost / time.Duration(totalCount)
			}
		}
	}
	return children
}
