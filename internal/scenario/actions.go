package scenario

import "puddlewick.example/puddlewick/internal/history"

// actionRule describes the keys of an action besides slot, and what it needs.
type actionRule struct {
	required, optional []string
	// process is the default, or the only one if process is not an optional key.
	process history.Process
	// usesFaultFile is true for an action that needs the builds of spec/faults.md. Only these can start at slot 0.
	usesFaultFile bool
}

func getActionRules() map[history.Action]actionRule {
	nodes, timed, process := []string{"nodes"}, []string{"nodes", "duration_slots"}, []string{"process"}
	both, node, signer := history.ProcessBoth, history.ProcessNode, history.ProcessSigner
	return map[history.Action]actionRule{
		history.Kill:                {timed, process, both, false},
		history.Pause:               {timed, process, both, false},
		history.Wipe:                {nodes, process, both, false},
		history.Rollback:            {[]string{"nodes", "snapshot_slot"}, process, both, false},
		history.Partition:           {timed, nil, both, true},
		history.ClockSkew:           {[]string{"nodes", "duration_slots", "offset_ms"}, nil, both, true},
		history.Join:                {[]string{"count"}, []string{"boot_nodes"}, node, false},
		history.Equivocate:          {timed, nil, signer, true},
		history.Diverge:             {timed, nil, node, true},
		history.Restart:             {[]string{"nodes", "duration_slots", "first"}, nil, both, false},
		history.SilentAggregator:    {timed, nil, node, true},
		history.DishonestAggregator: {timed, nil, node, true},
		history.WithholdBlocks:      {timed, nil, signer, true},
		history.Censor:              {[]string{"nodes", "duration_slots", "member"}, nil, node, true},
		history.CrashAfterRecord:    {timed, nil, signer, true},
		history.FullDisk:            {timed, process, node, false},
		history.CorruptStore:        {nodes, process, node, false},
		history.TruncateStore:       {nodes, process, node, false},
		history.ChangeSet:           {nil, []string{"nodes", "count"}, signer, false},
	}
}
