package statediff

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

func TestCompare(t *testing.T) {
	first := builder.New(1, builder.NewSmallLayout()).Origin.State
	if result := Compare(first, ssz.Clone(first), 5); result.DifferenceCount != 0 {
		t.Errorf("differences=%v, expected none", result.Differences)
	}
	second := ssz.Clone(first)
	second.Core.RecentRoots[3][0] = 0xab
	second.Core.Members[1].IsActive = false
	second.Core.Revocations = []types.Revocation{{Member: 1, Serial: 2}, {}}
	second.Accounts[7].Balance++
	expected := []Difference{
		{"core.recent_roots[3]", types.Root{}.String(), types.Root{0xab}.String()},
		{"core.members[1].is_active", "true", "false"},
		{"core.revocations.length", "0", "2"},
		{"core.revocations[0]", Absent, "{member:1,serial:2}"},
		{"accounts[7].balance", "1000", "1001"},
	}
	for _, limit := range []int{2, 5} {
		if result := Compare(first, second, limit); !slices.Equal(result.Differences, expected[:limit]) || result.DifferenceCount != 5 {
			t.Errorf("limit=%d: result=%v, expected %v of 5", limit, result, expected[:limit])
		}
	}
}

func TestCompareExtendedStates(t *testing.T) {
	first := &types.State{Core: types.StateCore{Shape: types.ExtendedShape, Missed: []uint8{0, 2}, AccountAllowances: []uint64{7}}}
	second := ssz.Clone(first)
	if result := Compare(first, second, 5); result.DifferenceCount != 0 {
		t.Errorf("differences=%v, expected none", result.Differences)
	}
	second.Core.Missed[1]++
	expected := []Difference{{"core.missed", "0x0002", "0x0003"}}
	if result := Compare(first, second, 5); !slices.Equal(result.Differences, expected) {
		t.Errorf("differences=%v, expected %v", result.Differences, expected)
	}
}

func writeFile(t *testing.T, path string, value any) string {
	t.Helper()
	if err := os.WriteFile(path, ssz.MarshalUnchecked(value), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// startNode serves, for any slot, a state whose height is the node's finalized epoch. Epochs have 8 slots.
// Its finalized chain is an empty genesis header followed by headers.
func startNode(t *testing.T, finalizedEpoch uint64, headers ...types.BlockHeader) string {
	headers = append([]types.BlockHeader{{}}, headers...)
	finalized := headers[len(headers)-1]
	mux := http.NewServeMux()
	mux.HandleFunc("/eth/v1/beacon/headers/finalized", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"finalized":true,"data":{"root":"%s","header":{"message":{"slot":"%d","position":"%d"}}}}`,
			ssz.HashTreeRoot(finalized), finalized.Position.GetSlot(), finalized.Position)
	})
	mux.HandleFunc("/puddlewick/v1/headers", func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.ParseUint(r.FormValue("from_slot"), 10, 64)
		index := slices.IndexFunc(headers, func(header types.BlockHeader) bool { return !header.Position.IsBefore(types.DecodePosition(from)) })
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Puddlewick-Finalized", "true")
		_, _ = w.Write(ssz.MarshalUnchecked(types.Headers{Headers: []types.SignedBlockHeader{{Header: headers[index]}}}))
	})
	mux.HandleFunc("/puddlewick/v1/checkpoints/{epoch}", func(w http.ResponseWriter, r *http.Request) {
		epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
		if err != nil {
			epoch = finalizedEpoch
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"finalized":true,"data":{"epoch":"%d","slot":"%d","block_root":"%s","state_root":"%[3]s"}}`, epoch, 8*epoch, types.Root{})
	})
	mux.HandleFunc("/puddlewick/v1/states/{id}", func(w http.ResponseWriter, r *http.Request) {
		position, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
		if err != nil {
			position = finalized.Position.Encode()
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Puddlewick-Finalized", "true")
		_, _ = w.Write(ssz.MarshalUnchecked(types.State{Core: types.StateCore{Position: types.DecodePosition(position), Height: finalizedEpoch}}))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestLoadPairSelectsComparableStates(t *testing.T) {
	directory := t.TempDir()
	file := writeFile(t, filepath.Join(directory, postStateFileName), types.State{Core: types.StateCore{Position: types.NewPlainPosition(21)}})
	ahead, behind := startNode(t, 3), startNode(t, 2)
	segmentFile := writeFile(t, filepath.Join(directory, "segment.ssz"), types.State{Core: types.StateCore{Position: types.NewSegmentPosition(1, 0, 2)}})
	for _, c := range []struct {
		sources  [2]string
		stateID  sdk.ID
		expected string
	}{
		{[2]string{ahead, behind}, "", "16/3 16/2"},
		{[2]string{behind, ahead}, "5", "5/2 5/3"},
		{[2]string{ahead, file}, "", "21/3 21/0"},
		{[2]string{ahead, segmentFile}, "", "549755814018/3 549755814018/0"},
		{[2]string{directory, behind}, "", "21/0 21/2"},
	} {
		states, err := LoadPair(t.Context(), c.sources, c.stateID, sdk.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if actual := fmt.Sprintf("%d/%d %d/%d", states[0].Core.Position, states[0].Core.Height, states[1].Core.Position,
			states[1].Core.Height); actual != c.expected {
			t.Errorf("sources=%v: slot/height=%s, expected %s", c.sources, actual, c.expected)
		}
	}
	notAState := writeFile(t, filepath.Join(directory, blockFileName), types.SignedBlock{})
	if _, err := LoadPair(t.Context(), [2]string{file, notAState}, "", sdk.Options{}); !strings.Contains(fmt.Sprint(err), notAState) {
		t.Errorf("error=%v, expected it to name %s", err, notAState)
	}
}

func TestLoadPairDetectsAConflictAfterTheCommonCheckpoint(t *testing.T) {
	plain, segment := types.NewPlainPosition, types.NewSegmentPosition
	reference := startNode(t, 2, types.BlockHeader{Position: plain(17)}, types.BlockHeader{Position: plain(19)},
		types.BlockHeader{Position: segment(21, 0, 1)}, types.BlockHeader{Position: segment(21, 0, 2)})
	for finalized, hasConflict := range map[types.BlockHeader]bool{
		{Position: plain(17)}: false, {Position: plain(19)}: false, {Position: segment(21, 0, 1)}: false,
		{Position: plain(17), Proposer: 1}: true, {Position: plain(18)}: true, {Position: plain(19), Proposer: 1}: true, {Position: plain(20)}: true,
		{Position: segment(21, 1, 1)}: true, {Position: plain(22)}: true,
	} {
		states, err := LoadPair(t.Context(), [2]string{reference, startNode(t, 2, finalized)}, "", sdk.Options{})
		expectedError, expectedPosition := "<nil>", types.NewPlainPosition(16)
		if hasConflict {
			expectedError, expectedPosition = "finalized blocks conflict", finalized.Position
		}
		if !strings.Contains(fmt.Sprint(err), expectedError) || states[1].Core.Position != expectedPosition {
			t.Errorf("position=%d proposer=%d: error=%v, expected %s and the state of position=%d", finalized.Position, finalized.Proposer, err, expectedError,
				expectedPosition)
		}
	}
}

func TestReplayDivergence(t *testing.T) {
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion = types.Version3
	b, directory := builder.New(1, layout), t.TempDir()
	first := b.Extend(b.Origin, 1, types.BlockBody{})
	second := b.ExtendSegment(first, types.BlockBody{Transfers: b.ChainTransfers(first.State, builder.NewTransfer(0, 1, 5))})
	writeFile(t, filepath.Join(directory, blockFileName), second.Block)
	for expectedError, edit := range map[string]func(*types.State){
		"<nil>":              func(*types.State) {},
		"wrong_state_root":   func(s *types.State) { s.Accounts[5].Balance++ },
		"config_root":        func(s *types.State) { s.Core.ConfigRoot[0] ^= 1 },
		"inconsistent":       func(s *types.State) { s.Core.Participation = nil },
		"one window":         func(s *types.State) { s.References = s.References[1:] },
		"accounts[0].member": func(s *types.State) { s.Accounts[0].Member = 4 },
	} {
		preState := ssz.Clone(first.State)
		edit(preState)
		writeFile(t, filepath.Join(directory, preStateFileName), preState)
		state, err := replayDivergence(b.Chain, directory)
		if !strings.Contains(fmt.Sprint(err), expectedError) || err == nil && ssz.HashTreeRoot(state) != second.Block.Header.StateRoot {
			t.Errorf("error=%v, expected %s and otherwise the block's post-state", err, expectedError)
		}
	}
}
