package differential

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/grid"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// Each member has this many links that send only valid signatures, and as many that send only forged ones.
// So no link is banned after one of its terms was in a valid sum, which spec/vectors.md excludes.
const linksOfEachKind = 3

// With more, the node and its own links would take turns as collectors (GRID-LINK-3).
const maxStakedMembers = 4

// gridRound generates the frames of one round for a node of member 0.
type gridRound struct {
	*generator
	*builder.Builder
	run         *vectors.GridRun
	nowMs       int64
	memberCount int
	// isSilent has the links with a forged block vote. Their ban in the finalize round would change its expected groups.
	isSilent map[int]bool
	sets     types.Sets
	data     types.VoteData
	plainIDs []uint64
	// hasSentForgedVote is by link, for the current round.
	hasSentForgedVote map[int]bool
}

func (g *generator) generateCollector() vectors.Case {
	input := vectors.Collector{NodeKey: types.EdKey(g.NewRoot()), NodeCount: vectors.Uint(1 + g.IntN(20)), MemberCount: vectors.Uint(1 + g.IntN(40))}
	for range 32 {
		input.Slots = append(input.Slots, vectors.Uint(g.NewEdgeUint()%types.MaxSlot))
	}
	return g.newCase(input)
}

func (g *generator) generateGrid() vectors.Case {
	layout, keys := g.newLayout(), builder.NewKeyring(g.Uint64())
	layout.Config.SlotDurationMs, layout.Config.IsDevelopment = 6000, g.OneIn(4)
	layout.SegmentIntervalMs = g.chooseInterval(layout.Config)
	layout.MemberCount = min(layout.MemberCount, maxStakedMembers+1)
	genesis := keys.NewGenesis(layout)
	r := &gridRound{generator: g, memberCount: max(layout.MemberCount-1, 1), plainIDs: g.relateGroupKeys(keys, genesis)}
	if r.plainIDs == nil {
		r.plainIDs = g.chooseGroups(genesis, sample.Choose(g.Random, 0, 0, 1, 2, 10))
	}
	var linkMembers []uint64
	for member := range uint64(r.memberCount) {
		linkMembers = append(linkMembers, slices.Repeat([]uint64{member}, 2*linksOfEachKind)...)
	}
	r.Builder, r.run = builder.NewForGenesis(keys, genesis), vectors.StartGrid(vectors.Encode(genesis), 0, linkMembers)
	r.sets = r.Origin.State.Core.Sets
	if g.OneIn(3) {
		r.sets.Pending = r.sets.Active[g.IntN(len(r.sets.Active)):]
		r.applyStep(vectors.GridStep{Sets: new(vectors.Encode(r.sets))})
	}
	position := r.Origin.State.Core.GetInitialPosition(1 + g.Uint64N(100))
	if position.IsSegment() && g.OneIn(2) {
		position = types.NewSegmentPosition(position.GetSlot(), g.Uint64N(types.ViewCount), 1+g.Uint64N(3))
	}
	r.data = types.VoteData{Position: position, BlockRoot: g.NewRoot(), SetsRoot: ssz.HashTreeRoot(&r.sets)}
	r.nowMs = r.Config.SlotStartMs(r.data.Position.GetSlot())
	r.sendFrames()
	r.isSilent = r.hasSentForgedVote
	r.data, r.plainIDs = types.FinalizeVote{Position: r.data.Position, BlockRoot: r.data.BlockRoot, SetsRoot: r.data.SetsRoot}.Encode().Data, nil
	r.sendFrames()
	g.events["banned_links"] += uint64(len(r.run.Node.GetBannedLinks()))
	return vectors.AssembleCase(g.name, r.run.Input, r.run.GetOutput(), r.run.Failures)
}

func (r *gridRound) sendFrames() {
	r.passTimers()
	if !r.data.IsFinalize() && r.OneIn(4) {
		r.sendSum()
	}
	// An own link's request keeps the round in existence, whichever links are banned.
	r.applyStep(vectors.NewFrameStep(0, grid.KindCertificateRequest, vectors.Encode(r.data)))
	r.hasSentForgedVote = map[int]bool{}
	for range 4 + r.IntN(20) {
		sample.Choose(r.Random, r.sendSum, r.sendSum, r.sendSum, r.sendVote, r.sendVote, r.sendVote, r.requestSum)()
		if r.OneIn(15) {
			r.sendCertificate()
		}
	}
}

func (r *gridRound) applyStep(step vectors.GridStep) {
	_, results := r.run.ApplyStep(step)
	r.events["grid_certificates"] += uint64(len(results.Certificates))
}

// passTimers advances the clock by more than the longest wait of GRID-FLUSH-2.
func (r *gridRound) passTimers() {
	r.nowMs += 1600
	r.applyStep(vectors.GridStep{ClockMs: new(vectors.Uint(r.nowMs))})
}

// sendFrame sends *message on a link of member. Now and then it first replaces *signature, which may be nil.
func (r *gridRound) sendFrame(member uint64, kind grid.FrameKind, message any, signature *types.BLSPoint) {
	link := 2*linksOfEachKind*int(member) + r.IntN(linksOfEachKind)
	if signature != nil && r.OneIn(5) {
		link += linksOfEachKind
		*signature = requireValue(r.Keys.GetBLSKey(r.Keys.NewBLSKey()).Sign(nil).Decompress())
		if r.OneIn(6) {
			link = (link + 2*linksOfEachKind) % (2 * linksOfEachKind * r.memberCount)
		}
		if kind == grid.KindVote {
			if r.hasSentForgedVote[link] {
				return
			}
			r.hasSentForgedVote[link] = true
		}
	}
	if !r.isSilent[link] && !slices.Contains(r.run.Node.GetBannedLinks(), link) {
		r.applyStep(vectors.NewFrameStep(link, kind, vectors.Encode(message)))
	}
}

func (r *gridRound) addVotes(groupIDs []uint64) types.PointCertificate {
	var commitIDs, plainIDs []uint64
	for _, groupID := range groupIDs {
		if r.chooseCommit(groupID) {
			commitIDs = append(commitIDs, groupID)
		} else {
			plainIDs = append(plainIDs, groupID)
		}
	}
	return requireValue(r.CertifyData(r.sets, r.data, commitIDs, plainIDs).Decompress())
}

// chooseCommit returns the group's commit bit, and now and then signs twice.
func (r *gridRound) chooseCommit(groupID uint64) bool {
	return r.data.IsFinalize() || slices.Contains(r.plainIDs, groupID) == r.OneIn(15)
}

func (r *gridRound) sendSum() {
	first := sample.Choose(r.Random, r.sets.Active...)
	var groupIDs []uint64
	for _, entry := range r.sets.Active {
		if entry == first || entry.Member == first.Member && !r.OneIn(3) {
			groupIDs = append(groupIDs, entry.GroupID)
		}
	}
	sum := types.MemberSum{Member: first.Member, Votes: r.addVotes(groupIDs)}
	signature := sample.Choose(r.Random, &sum.Votes.Commit.Signature, &sum.Votes.Commit.Signature, &sum.Votes.Plain.Signature)
	r.sendFrame(sample.Choose(r.Random, first.Member, first.Member, first.Member, 0), grid.KindSum, &sum, signature)
}

func (r *gridRound) sendVote() {
	entries := slices.DeleteFunc(slices.Clone(r.sets.Active), func(entry types.SetEntry) bool { return entry.Member != 0 && !r.Config.IsDevelopment })
	entry := sample.Choose(r.Random, entries...)
	vote := requireValue(r.SignVote(r.Origin.State, entry.GroupID, types.Vote{Data: r.data, Commit: r.chooseCommit(entry.GroupID)}).Decompress())
	r.sendFrame(sample.Choose(r.Random, entry.Member, 0), grid.KindVote, &vote, &vote.Signature)
}

func (r *gridRound) sendCertificate() {
	certificate := r.addVotes(builder.GetGroupIDs(r.sets))
	r.sendFrame(uint64(r.IntN(r.memberCount)), grid.KindCertificate, &certificate, &certificate.Commit.Signature)
}

func (r *gridRound) requestSum() {
	r.passTimers()
	r.sendFrame(uint64(r.IntN(r.memberCount)), grid.KindSumRequest, &r.data, nil)
}
