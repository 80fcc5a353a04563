package scenario

import (
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// actionRule describes the keys of an action besides slot, and what it needs.
type actionRule struct {
	required, optional []string
	// process is the default, or the only one if process is not an optional key.
	process recording.Process
	// usesFaultFile is true for an action that needs the builds of spec/faults.md.
	usesFaultFile bool
}

func getActionRules() map[recording.Action]actionRule {
	nodes, timed, process := []string{"nodes"}, []string{"nodes", "duration_slots"}, []string{"process"}
	// An action that takes duration_ms needs either that or duration_slots, except restart.
	timing := []string{"after_ms", "duration_slots", "duration_ms"}
	both, node, signer := recording.ProcessBoth, recording.ProcessNode, recording.ProcessSigner
	return map[recording.Action]actionRule{
		recording.Kill:                {nodes, slices.Concat(process, timing), both, false},
		recording.Pause:               {nodes, slices.Concat(process, timing), both, false},
		recording.Wipe:                {nodes, process, both, false},
		recording.Rollback:            {[]string{"nodes", "snapshot_slot"}, process, both, false},
		recording.Partition:           {nodes, timing, both, true},
		recording.ClockSkew:           {[]string{"nodes", "duration_slots", "offset_ms"}, nil, both, true},
		recording.Join:                {[]string{"count"}, []string{"boot_nodes"}, node, false},
		recording.Equivocate:          {timed, nil, signer, true},
		recording.Diverge:             {timed, nil, node, true},
		recording.Restart:             {nodes, slices.Concat([]string{"first"}, process, timing), both, false},
		recording.SilentAggregator:    {timed, nil, node, true},
		recording.DishonestAggregator: {timed, nil, node, true},
		recording.WithholdBlocks:      {timed, nil, signer, true},
		recording.Censor:              {[]string{"nodes", "duration_slots", "member"}, nil, node, true},
		recording.CrashAfterRecord:    {nodes, timing, signer, true},
		recording.CrashAfterLock:      {nodes, timing, signer, true},
		recording.ForgingAggregator:   {timed, nil, node, true},
		recording.LieToSigners:        {timed, nil, node, true},
		recording.LieToPeers:          {timed, nil, node, true},
		recording.LieToBanks:          {timed, nil, node, false},
		recording.CPUSpike:            {[]string{"duration_slots"}, []string{"count"}, both, false},
		recording.CPULoad:             {[]string{"duration_slots", "share"}, nil, both, false},
		recording.Delay:               {[]string{"delay_ms"}, slices.Concat([]string{"port"}, timing), node, false},
		recording.DelayVotes:          {[]string{"nodes", "duration_slots", "delay_ms"}, nil, signer, true},
		recording.RefuseInbound:       {timed, nil, node, false},
		recording.DuplicateSigner:     {nil, nil, signer, false},
		recording.ScheduleUpgrade:     {[]string{"epoch"}, nil, node, false},
		recording.FullDisk:            {timed, process, node, false},
		recording.CorruptStore:        {nodes, process, node, false},
		recording.TruncateStore:       {nodes, process, node, false},
		recording.ChangeSet:           {nil, []string{"nodes", "count"}, signer, false},
	}
}
