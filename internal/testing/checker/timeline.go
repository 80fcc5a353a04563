package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxSlowTransferCount bounds the slowest 1% of the transfers in a long run.
const maxSlowTransferCount = 2000

// Stage is a point on a segment's way from its proposer to the banks.
type Stage int

// The stages, in their usual order.
const (
	// StageSigned is the proposer's signature.
	StageSigned Stage = iota
	// StageImported is the median node's import.
	StageImported
	// StageVoted is the block vote that completes a quorum.
	StageVoted
	// StageCertified is the finalize vote that completes a quorum. Each follows its signer's receipt of the certificate.
	StageCertified
	// StageFinalized is the median node's report that the segment or a descendant is finalized.
	StageFinalized
	// StageProved is when the banks have the result of its median transfer.
	StageProved
	stageCount
)

// GetStageNames returns the names of the stages, indexed by Stage.
func GetStageNames() []string {
	return []string{"signed", "imported", "voted", "certified", "finalized", "proved"}
}

// SegmentTimeline describes one finalized segment. Slot is the scenario's.
type SegmentTimeline struct {
	Slot, View, Number uint64
	ProposerNode       int
	TransferCount      int
	// StageMs has each stage's offset from the slot's start, or NaN if it was not observed.
	StageMs [stageCount]Number
}

// TransferTimeline describes one transfer. Slot is the scenario's slot in which it was due.
type TransferTimeline struct {
	ID     types.TransferID
	Member uint64
	// Node is the first that acknowledged it, or -1.
	Node           int
	Slot           uint64
	OffsetInSlotMs int64
	// Segment is nil if no finalized segment of the scenario's slots includes it.
	Segment *SegmentTimeline
	// OmittingSegmentCount counts the earlier finalized segments that were signed after the transfer was due.
	OmittingSegmentCount int
	// These are offsets from when it was due. SignedMs is its segment's.
	AcknowledgedMs, SignedMs, ProvedMs Number
}

// StageLatency summarizes, over the finalized segments, the time from the proposer's signature to a stage.
type StageLatency struct {
	Stage   string  `json:"stage"`
	Seconds Latency `json:"seconds"`
}

// measureTimelines fills the result's Segments, Stages and SlowTransfers. It follows measureLatencies.
func (a *audit) measureTimelines() {
	stageTimes := a.findStageTimes()
	firstHeight := a.getHeightAt(a.Manifest.BaseSlot) + 1
	nodes := a.getGroupNodes()
	for height := firstHeight; height < len(a.finalized); height++ {
		block := a.finalized[height]
		position := block.header.Position
		segment := SegmentTimeline{
			Slot: position.GetSlot() - a.Manifest.BaseSlot, View: position.GetView(), Number: position.GetNumber(),
			ProposerNode: getOr(nodes, block.header.Proposer, -1), TransferCount: block.transferCount,
		}
		for stage, timeMs := range stageTimes[height] {
			segment.StageMs[stage] = Number(timeMs - float64(a.config.SlotStartMs(position.GetSlot())))
		}
		a.result.Segments = append(a.result.Segments, segment)
	}
	for stage := StageImported; stage < stageCount; stage++ {
		var seconds []float64
		for _, segment := range a.result.Segments {
			if durationMs := segment.StageMs[stage] - segment.StageMs[StageSigned]; durationMs.IsFinite() {
				seconds = append(seconds, float64(durationMs)/1000)
			}
		}
		a.result.Stages = append(a.result.Stages, StageLatency{GetStageNames()[stage], summarizeSeconds(seconds)})
	}
	for _, submitted := range a.listSlowTransfers() {
		a.result.SlowTransfers = append(a.result.SlowTransfers, a.describeTransfer(submitted, stageTimes, firstHeight))
	}
}

// findStageTimes returns, by height, the Unix milliseconds of each stage, or NaN.
func (a *audit) findStageTimes() [][stageCount]float64 {
	samples := make([][stageCount][]float64, len(a.finalized))
	addSample := func(height int, stage Stage, timeMs int64) {
		if height > 0 && timeMs != never {
			samples[height][stage] = append(samples[height][stage], float64(timeMs))
		}
	}
	rounds := map[int]map[Stage][]*recording.Signature{}
	for index := range a.Signatures {
		signature := &a.Signatures[index]
		if signature.Header != nil {
			addSample(a.heightOfRoot[signature.Header.Root()], StageSigned, signature.TimeMs)
			continue
		}
		height, stage := a.heightOfRoot[signature.Vote.Data.BlockRoot], StageVoted
		if signature.IsFinalizeVote() {
			stage = StageCertified
		}
		if rounds[height] == nil {
			rounds[height] = map[Stage][]*recording.Signature{}
		}
		rounds[height][stage] = append(rounds[height][stage], signature)
	}
	for height, votesByStage := range rounds {
		sets := a.setsByRoot[a.finalized[height].header.SetsRoot]
		for stage, votes := range votesByStage {
			addSample(height, stage, findQuorumTime(votes, sets, func(vote *recording.Signature) int64 { return vote.TimeMs }))
		}
	}
	for _, event := range a.Events {
		if event.Kind == recording.KindImport {
			addSample(a.heightOfRoot[event.Root], StageImported, event.TimeMs)
		}
	}
	for _, claims := range a.nodeClaims {
		height := 0
		for _, claim := range claims {
			for ; height <= claim.height; height++ {
				addSample(height, StageFinalized, claim.timeMs)
			}
		}
	}
	for index := range a.transfers {
		addSample(a.transfers[index].height, StageProved, a.transfers[index].finalMs)
	}
	times := make([][stageCount]float64, len(samples))
	for height := range samples {
		for stage, values := range samples[height] {
			times[height][stage] = getQuantile(values, 0.5)
		}
	}
	return times
}

// listSlowTransfers returns the slowest 1% of the transfers, slowest first. It leaves out a bulk file, whose rows would fill the list.
func (a *audit) listSlowTransfers() (transfers []*transfer) {
	for index := range a.transfers {
		if a.transfers[index].Phase != traffic.PhaseBulk {
			transfers = append(transfers, &a.transfers[index])
		}
	}
	slices.SortStableFunc(transfers, func(x, y *transfer) int { return cmp.Compare(y.getFinalitySeconds(), x.getFinalitySeconds()) })
	return transfers[:min((len(transfers)+99)/100, maxSlowTransferCount)]
}

func (a *audit) describeTransfer(submitted *transfer, stageTimes [][stageCount]float64, firstHeight int) TransferTimeline {
	slot := uint64(max(a.config.SlotAt(submitted.IntendedMs), 0))
	timeline := TransferTimeline{
		ID: submitted.ID, Member: a.getMember(submitted), Node: submitted.firstNode,
		Slot: slot - a.Manifest.BaseSlot, OffsetInSlotMs: submitted.IntendedMs - a.config.SlotStartMs(slot),
		AcknowledgedMs: Number(1000 * toSeconds(submitted.IntendedMs, submitted.acknowledgedMs)),
		SignedMs:       Number(math.NaN()), ProvedMs: Number(1000 * submitted.getFinalitySeconds()),
	}
	if submitted.height >= firstHeight {
		earlier := stageTimes[:submitted.height]
		timeline.Segment = &a.result.Segments[submitted.height-firstHeight]
		timeline.SignedMs = Number(stageTimes[submitted.height][StageSigned] - float64(submitted.IntendedMs))
		timeline.OmittingSegmentCount = len(earlier) - sort.Search(len(earlier), func(height int) bool {
			return earlier[height][StageSigned] > float64(submitted.IntendedMs)
		})
	}
	return timeline
}
