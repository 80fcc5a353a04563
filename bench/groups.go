package main

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/testing/load/usage"
	"puddlewick.example/puddlewick/sdk"
)

// minGroupCount gives the production number of subnets, and so each node its own.
const minGroupCount = 600

// groupsResult is the standard load at one number of key groups.
type groupsResult struct {
	GroupCount uint       `json:"groups"`
	Load       loadResult `json:"load"`
	// The other fields show that the nodes did the work: the votes that node 0 accepted, and the signers of the head's certificate.
	VotesPerBlock       float64 `json:"accepted_votes_per_block"`
	CertifiedGroupCount int     `json:"certified_groups"`
}

func (r groupsResult) String() string {
	return fmt.Sprintf("%d groups: %s; %.0f votes accepted a block, %d groups in the last certificate", r.GroupCount, r.Load.describeCost(), r.VotesPerBlock, r.CertifiedGroupCount)
}

func (b *benchmark) runGroups(ctx context.Context, client string) (err error) {
	for _, count := range b.groupCounts {
		options := b.newNetworkOptions(client, b.getBlockLimit(standardRate))
		options.GroupCount = int(count)
		err = errors.Join(err, b.withNetwork(ctx, options, nil, func(ctx context.Context, n *network) (err error) {
			result := groupsResult{GroupCount: count}
			if result.Load, err = b.offerLoad(ctx, n, standardRate, b.slotCount); err != nil {
				return err
			}
			if err := result.countVotes(ctx, n.clients[0]); err != nil {
				return err
			}
			return b.record(client, "", result)
		}))
	}
	return err
}

func (r *groupsResult) countVotes(ctx context.Context, client *sdk.Client) error {
	metrics, metricsError := client.GetMetrics(ctx)
	head, _, headError := client.GetBlock(ctx, sdk.Head)
	if err := errors.Join(metricsError, headError); err != nil {
		return err
	}
	r.VotesPerBlock = usage.FindMetric(metrics, `puddlewick_gossip_messages_total{result="accept",topic="vote"}`) / float64(head.Header.Height)
	for _, certificate := range head.Body.Certificates {
		for index, isCommitted := range certificate.Commit.Bits {
			if isCommitted || certificate.Plain.Bits[index] {
				r.CertifiedGroupCount++
			}
		}
	}
	return nil
}
