package syncer

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// fetchHandoffs returns the verified handoffs up to set setNumber, without storing any.
func (s *server) fetchHandoffs(setNumber uint64) (*chain.SetExtension, error) {
	extension := s.chain.Sets.StartExtension()
	for count := extension.GetHandoffCount(); count < setNumber; count = extension.GetHandoffCount() {
		s.setProgress(PhaseHandoffs, count, setNumber)
		handoffs, err := requestOne[types.Handoffs](s, wire.RequestHandoffs, &wire.HandoffsRequest{FirstSetNumber: count})
		if err != nil {
			return nil, err
		}
		if len(handoffs.Records) == 0 {
			return nil, wire.ErrUnavailable
		}
		if err := extension.AddHandoffs(count, handoffs); err != nil {
			return nil, s.rejectData(err)
		}
	}
	return extension, nil
}

// fetchMissingHandoffs fetches those below the finalized record's set, which joiners will ask for (PROOF-HANDOFF-2).
func (s *server) fetchMissingHandoffs() error {
	record := s.chain.GetView().Record
	if record == nil { // Another task has completed a checkpoint sync.
		return nil
	}
	extension, err := s.fetchHandoffs(record.SetNumber)
	if err != nil {
		return err
	}
	return s.rejectData(extension.Commit())
}

// verifyRecord verifies a record with the handoffs that it needs, and only then stores those.
// headers may include the pinned one.
func (s *server) verifyRecord(record *types.FinalizedRecord, headers []types.BlockHeader) error {
	extension, err := s.fetchHandoffs(record.SetNumber)
	if err == nil {
		err = s.rejectData(cmp.Or(extension.VerifyRecord(record), s.chain.CheckRecordSlot(record)))
	}
	if err != nil {
		return err
	}
	if s.chain.IsPinUnfinalized(s.chain.GetView()) {
		pinned, err := s.fetchPinnedHeader(append(slices.Clip(headers), record.SourceHeader))
		if err == nil {
			err = s.rejectData(extension.CheckAgainstPin(record, pinned))
		}
		if err != nil {
			return err
		}
	}
	return s.rejectData(extension.Commit())
}

func (s *server) fetchVerifiedRecord() (*types.FinalizedRecord, error) {
	record, err := requestOne[types.FinalizedRecord](s, wire.RequestRecord, nil)
	if err != nil {
		return nil, err
	}
	return record, s.verifyRecord(record, nil)
}

func (s *server) fetchRecord() error {
	record, err := s.fetchVerifiedRecord()
	if err != nil {
		return err
	}
	return s.rejectData(s.chain.AddRecord(record))
}

// fetchNewlyAnnouncedRecord applies SYNC-FETCH-1 during a fetch of blocks, once for each task. After a
// partition that fetch is long, and without a proof the node would stay ready with an old head (SYNC-RETURN-1).
func (s *server) fetchNewlyAnnouncedRecord(result *Result) {
	var latest wire.Status
	s.machine.editPeerState(s.peer.Key, func(peer *peerState) { latest = peer.status })
	isNew := latest.FinalizedHorizon.IsAfter(s.task.status.FinalizedHorizon) && needsRecord(s.chain, &latest)
	if isNew && !result.hasRepeatedRecord && s.machine.RefreshState() == Ready {
		result.hasRepeatedRecord = true
		_ = s.fetchRecord() // It has penalized the server for any fault, and the blocks are still needed.
	}
}

// findPinnedHeader returns the header of --wss-checkpoint if it is among headers or already known, and otherwise nil.
func (f *Fetcher) findPinnedHeader(headers []types.BlockHeader) *types.BlockHeader {
	if entry := f.chain.Store.GetEntry(f.chain.Pin.Root); entry != nil {
		return &entry.Header
	}
	for _, header := range headers {
		if header.Root() == f.chain.Pin.Root {
			f.pinnedHeader.Store(&header)
		}
	}
	return f.pinnedHeader.Load()
}

func (s *server) fetchPinnedHeader(headers []types.BlockHeader) (*types.BlockHeader, error) {
	if header := s.findPinnedHeader(headers); header != nil {
		return header, nil
	}
	if s.machine.isPinRequestDelayed(s.peer) {
		s.lacksPin = true
		return nil, wire.ErrUnavailable
	}
	block, err := s.fetchBlock(s.chain.Pin.Root)
	s.lacksPin = s.machine.recordPinResponse(s.peer, err)
	if err != nil {
		return nil, err
	}
	return s.findPinnedHeader([]types.BlockHeader{block.Header}), nil
}
