//go:build faults

package faults

import (
	"bytes"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Values of the switch "aggregator".
const (
	aggregatorSilent    = "silent"
	aggregatorDishonest = "dishonest"
	aggregatorForging   = "forging"
)

// exaggeration is what a lie adds to a slot or a height.
const exaggeration = 1000

func exaggeratePosition(position types.Position) types.Position {
	if position.IsSegment() {
		return types.NewSegmentPosition(position.GetSlot()+exaggeration, position.GetView(), position.GetNumber())
	}
	return types.NewPlainPosition(position.GetSlot() + exaggeration)
}

// DistortStatus implements lie_to_peers.
func (i *Injector) DistortStatus(status *wire.Status) *wire.Status {
	if i.current.Load().LiesToPeers {
		status.ClockMs += uint64(time.Hour.Milliseconds())
		status.Head.JustifiedPosition = exaggeratePosition(status.Head.JustifiedPosition)
		status.Head.Height += exaggeration
		status.FinalizedHorizon = exaggeratePosition(status.FinalizedHorizon)
	}
	return status
}

// IgnoresRequests implements lie_to_peers.
func (i *Injector) IgnoresRequests() bool { return i.current.Load().LiesToPeers }

// editFrame changes the message in a frame that this node has encoded.
func editFrame[T any](frame wire.Frame, edit func(*T)) wire.Frame {
	message, _ := ssz.Decode[T](frame.Payload)
	edit(message)
	return wire.NewFrame(frame.Kind, message)
}

// DistortSignerFrames implements lie_to_signers.
func (i *Injector) DistortSignerFrames(frames []wire.Frame) (distorted []wire.Frame) {
	if !i.current.Load().LiesToSigners {
		return frames
	}
	distortHeader := func(header *types.BlockHeader) {
		header.StateRoot = types.Root(bytes.Repeat([]byte{0xee}, 32))
		header.Height += exaggeration
	}
	for _, frame := range frames {
		switch frame.Kind {
		case wire.KindNodeStatus:
			frame = editFrame(frame, func(status *wire.NodeStatus) { distortHeader(&status.Head) })
		case wire.KindOffer:
			var certified wire.Certified
			distorted = append(distorted, editFrame(frame, func(offer *wire.Offer) {
				distortHeader(&offer.Header)
				offer.Data.BlockRoot = offer.Header.Root()
				certified = wire.Certified{Position: offer.Header.Position, BlockRoot: offer.Data.BlockRoot}
			}))
			frame = wire.NewFrame(wire.KindCertified, &certified)
		}
		distorted = append(distorted, frame)
	}
	return distorted
}

// DistortLinkFrame implements aggregator. It returns false for a frame that is withheld.
func (i *Injector) DistortLinkFrame(frame wire.Frame, isForeign bool) (wire.Frame, bool) {
	isSum := frame.Kind == wire.KindSum || frame.Kind == wire.KindUnverifiedSum
	switch mode := i.current.Load().Aggregator; {
	case !isSum && frame.Kind != wire.KindCertificate:
	case mode == aggregatorDishonest && isSum:
		sum, _ := ssz.Decode[wire.MemberSum](frame.Payload)
		i.mutex.Lock()
		defer i.mutex.Unlock()
		return i.dishonestSums.Get(sum.Votes.Data)
	case mode == aggregatorDishonest || mode == aggregatorSilent:
		return frame, false
	case mode == aggregatorForging && isForeign && isSum:
		return editFrame(frame, func(sum *wire.MemberSum) { doubleSignatures(&sum.Votes) }), true
	case mode == aggregatorForging && isForeign:
		return editFrame(frame, doubleSignatures), true
	}
	return frame, true
}

func doubleSignatures(votes *wire.PointCertificate) {
	for _, aggregate := range []*wire.PointAggregate{&votes.Commit, &votes.Plain} {
		point := bls.ParsePoint(&aggregate.Signature)
		aggregate.Signature = types.BLSPoint(bls.AddSignatures([]*bls.Signature{point, point}).Serialize())
	}
}

// InspectVote makes a dishonest aggregator send the first own vote of a round as its member's sum.
func (i *Injector) InspectVote(c *core.Core, frame wire.Frame) {
	// A SubmittedVote starts with its PointVote.
	var vote wire.PointVote
	isVote := (frame.Kind == wire.KindVote || frame.Kind == wire.KindSubmitVote) && len(frame.Payload) >= ssz.GetSize(&vote)
	if i.current.Load().Aggregator != aggregatorDishonest || !isVote {
		return
	}
	err := ssz.Unmarshal(frame.Payload[:ssz.GetSize(&vote)], &vote)
	data := vote.Vote.Data
	committee := c.Chain.States.FindCommittee(data.SetsRoot)
	if err != nil || committee == nil {
		return
	}
	index, isInCommittee := committee.FindGroup(vote.GroupID)
	if !isInCommittee || committee.Entries[index].Member != c.Member {
		return
	}
	sum := &wire.MemberSum{Member: c.Member, Votes: wire.PointCertificate{
		Data:   data,
		Commit: wire.PointAggregate{Bits: ssz.NewBitlist(len(committee.Entries)), Signature: vote.Signature},
		Plain:  wire.PointAggregate{Bits: ssz.NewBitlist(len(committee.Entries)), Signature: types.BLSPoint(new(bls.Signature).Serialize())},
	}}
	sum.Votes.Commit.Bits.Set(index)
	if !vote.Vote.Commit {
		sum.Votes.Commit, sum.Votes.Plain = sum.Votes.Plain, sum.Votes.Commit
	}
	sumFrame := wire.NewFrame(wire.KindSum, sum)
	var collectors []grid.Origin
	c.Votes.AccessPool(func(pool *grid.Pool) { collectors = pool.ListForeignCollectors(data.GetBlockSlot()) })
	i.mutex.Lock()
	if i.dishonestSums.Has(data) {
		collectors = nil
	} else {
		i.dishonestSums.Put(data, sumFrame)
	}
	i.mutex.Unlock()
	for _, collector := range collectors {
		c.Environment.SendOnLink(collector.Key, sumFrame)
	}
}
