package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
)

const (
	// maxSlotCount bounds every slot and duration, so that times cannot overflow.
	maxSlotCount = 1_000_000
	maxJoinCount = 1000
	// maxClockOffsetMs is one year.
	maxClockOffsetMs = 365 * 24 * 3600 * 1000
)

// ReadFile reads and validates a scenario file. An error names the line and the cause.
func ReadFile(path string, overrides Overrides) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if s.TracePath != "" && !filepath.IsAbs(s.TracePath) {
		s.TracePath = filepath.Join(filepath.Dir(path), s.TracePath)
	}
	return s, nil
}

// parser holds what later parts of a file need from earlier ones.
type parser struct {
	*Scenario
	// fileNodeCount and fileMemberCount are the counts before an override.
	fileNodeCount   int
	fileMemberCount uint64
}

// Parse is ReadFile for the content of a file.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "yaml: "))
	}
	if len(document.Content) == 0 {
		return nil, errors.New("line 1: the file is empty, expected at least the key slots")
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has a second YAML document, expected one")
	}
	root := document.Content[0]
	p := parser{Scenario: &Scenario{Text: text, Network: devnet.NewOptions(), IsResubmissionEnabled: true}}
	values, err := decodeMapping(root, "the scenario", map[string]any{
		"network": nil, "slots": &p.SlotCount, "trace": &p.TracePath, "load": nil, "resubmit": &p.IsResubmissionEnabled,
		"compare_states": &p.ComparesStates, "faults": nil, "expect": nil,
	})
	if err != nil {
		return nil, err
	}
	if p.SlotCount < 1 || p.SlotCount > maxSlotCount {
		return nil, newLineError(cmp.Or(values["slots"], root), "slots=%d, expected 1 to %d", p.SlotCount, maxSlotCount)
	}
	if err := p.parseNetwork(cmp.Or(values["network"], &yaml.Node{Kind: yaml.MappingNode, Line: root.Line}), overrides); err != nil {
		return nil, err
	}
	if err := errors.Join(p.parseLoad(values["load"]), p.parseFaults(values["faults"]), p.parseExpectations(values["expect"])); err != nil {
		return nil, err
	}
	return p.Scenario, nil
}

func (p *parser) parseNetwork(node *yaml.Node, overrides Overrides) error {
	n := &p.Network
	values, err := decodeMapping(node, "network", map[string]any{
		"nodes": &n.NodeCount, "validators": &n.ValidatorCount, "members": &n.MemberCount, "accounts": &n.AccountCount,
		"initial_balance": &n.InitialBalance, "slot_duration": &n.SlotDuration, "slots_per_epoch": &n.SlotsPerEpoch,
		"slots_per_checkpoint": &n.SlotsPerCheckpoint, "max_transfers_per_block": &n.MaxTransfersPerBlock,
		"clients": &n.Clients, "retain_epochs": &n.RetainEpochs, "protocol_version": &n.ProtocolVersion, "segment_interval": &n.SegmentInterval,
		"site_round_trip_ms": &p.SiteRoundTripMs,
	})
	if err != nil {
		return err
	}
	if p.SiteRoundTripMs < 0 || p.SiteRoundTripMs > maxDelayMs {
		return newLineError(values["site_round_trip_ms"], "site_round_trip_ms=%d, expected 0 to %d", p.SiteRoundTripMs, maxDelayMs)
	}
	if p.SiteRoundTripMs > 0 {
		n.AdvertisedHost = RelayHost
	}
	p.fileNodeCount, p.fileMemberCount = max(n.NodeCount, 1), n.MemberCount
	n.NodeCount, n.SlotDuration = cmp.Or(overrides.NodeCount, n.NodeCount), cmp.Or(overrides.SlotDuration, n.SlotDuration)
	n.AccountCount, n.MemberCount = cmp.Or(overrides.AccountCount, n.AccountCount), cmp.Or(overrides.MemberCount, n.MemberCount)
	n.SlotsPerCheckpoint = cmp.Or(overrides.SlotsPerCheckpoint, n.SlotsPerCheckpoint)
	n.ProtocolVersion = cmp.Or(overrides.ProtocolVersion, n.ProtocolVersion)
	if len(overrides.Clients) > 0 {
		n.Clients = overrides.Clients
	}
	if err := n.Validate(); err != nil {
		return newLineError(node, "network: %w", err)
	}
	return nil
}

func (p *parser) parseLoad(node *yaml.Node) error {
	if node == nil {
		return nil
	}
	if p.TracePath != "" {
		return newLineError(node, "both trace and load are given, expected one")
	}
	toDuration := func(slots uint64) time.Duration {
		return time.Duration(min(slots, maxSlotCount)) * p.Network.SlotDuration
	}
	profile := traffic.Profile{Seed: 1, Duration: toDuration(p.SlotCount), AccountCount: p.Network.AccountCount, MemberCount: p.Network.MemberCount}
	bulkSlot := uint64(1)
	values, err := decodeMapping(node, "load", map[string]any{
		"rate": &profile.Rate, "seed": &profile.Seed, "unfunded_share": &profile.UnfundedShare, "bursts": nil,
		"bulk_rows": &profile.BulkRowCount, "bulk_slot": &bulkSlot,
		"hot_sender_share": &profile.HotSenderShare, "hot_recipient_share": &profile.HotRecipientShare,
	})
	if err != nil {
		return err
	}
	if err := p.checkSlot(values["bulk_slot"], "bulk_slot", bulkSlot, 1); err != nil {
		return err
	}
	profile.BulkOffset = toDuration(bulkSlot - 1)
	bursts, err := getItems(values["bursts"], "bursts")
	if err != nil {
		return err
	}
	for _, item := range bursts {
		var slot, durationSlots uint64
		var factor float64
		if _, err := decodeMapping(item, "a burst", map[string]any{"slot": &slot, "duration_slots": &durationSlots, "factor": &factor}); err != nil {
			return err
		}
		if err := p.checkSlot(item, "slot", slot, 1); err != nil {
			return err
		}
		profile.Bursts = append(profile.Bursts, traffic.Burst{Start: toDuration(slot - 1), Duration: toDuration(durationSlots), Factor: factor})
	}
	if _, err := traffic.Generate(profile); err != nil {
		return newLineError(node, "load: %w", err)
	}
	p.Load = &profile
	return nil
}

func (p *parser) checkSlot(node *yaml.Node, key string, slot, minSlot uint64) error {
	if slot < minSlot || slot > p.SlotCount {
		return newLineError(node, "%s=%d, expected %d to slots=%d", key, slot, minSlot, p.SlotCount)
	}
	return nil
}

// parseExpectations accepts one mapping or a list of them.
func (p *parser) parseExpectations(node *yaml.Node) error {
	if node == nil {
		return nil
	}
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	for _, item := range items {
		fromSlot, toSlot := uint64(1), p.SlotCount
		targets := map[string]any{"from_slot": &fromSlot, "to_slot": &toSlot}
		for _, name := range checker.GetMeasureNames() {
			targets["min_"+name], targets["max_"+name] = new(float64), new(float64)
		}
		if _, err := decodeMapping(item, "expect", targets); err != nil {
			return err
		}
		if err := cmp.Or(p.checkSlot(item, "from_slot", fromSlot, 1), p.checkSlot(item, "to_slot", toSlot, fromSlot)); err != nil {
			return err
		}
		for pair := range slices.Chunk(item.Content, 2) {
			if limit, ok := targets[pair[0].Value].(*float64); ok {
				if math.IsNaN(*limit) || math.IsInf(*limit, 0) {
					return newLineError(pair[1], "%s=%v, expected a finite number", pair[0].Value, *limit)
				}
				bound, measure, _ := strings.Cut(pair[0].Value, "_")
				p.Expectations = append(p.Expectations,
					recording.Expectation{Measure: measure, IsMinimum: bound == "min", Limit: *limit, FromSlot: fromSlot, ToSlot: toSlot})
			}
		}
	}
	return nil
}
