package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

const fileHeader = "network: {nodes: 10}\nslots: 50\nfaults:\n"

func TestSelectorExcludesNodes(t *testing.T) {
	network := devnet.Options{NodeCount: 12, MemberCount: 3, Clients: []string{"heron", "coot"}}
	if nodes, err := parseSelector("members:0, not:coot, 1", network, 12); err != nil || !slices.Equal(nodes, []int{0, 1, 6}) {
		t.Errorf("nodes=%v and error=%v, expected 0, 1 and 6", nodes, err)
	}
	if nodes, err := parseSelector("not:coot", network, 12); err == nil {
		t.Errorf("nodes=%v, expected an error for a selector that leaves no node", nodes)
	}
}

func TestParseNamesLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                      "line 1: the file is empty",
		"slots: [":                              "line 1",
		"- 1":                                   "line 1: the scenario is not a mapping",
		"trace: a.csv":                          "line 1: slots=0",
		"slots: 1.5":                            `line 1: slots="1.5", expected a whole number`,
		"slots: 5\nslots: 6":                    `line 2: the scenario has the key "slots" twice`,
		"slots: 5\n---\nfaults: []":             "the file has a second YAML document",
		"slots: 5\nfault: []":                   `line 2: the scenario has the unknown key "fault"`,
		"slots: 5\nnetwork:\n  nodes: many":     `line 3: nodes="many"`,
		"slots: 5\nnetwork: {nodes: 0}":         "line 2: network: nodes=0",
		"slots: 5\nnetwork: {slot_duration: 6}": `line 2: slot_duration="6", expected a duration`,
		"slots: 5\ntrace: a\nload: {rate: 1}":   "line 3: both trace and load",
		"slots: 5\nload: {rate: -1}":            "line 2: load:",
		"slots: 5\nexpect: {max_speed: 1}":      `line 2: expect has the unknown key "max_speed"`,
		"slots: 5\nexpect: {to_slot: 6}":        "line 2: to_slot=6",

		fileHeader + "- {slot: 1, action: melt}": `line 4: action="melt"`,
		fileHeader + "- {slot: 1, action: kill, nodes: 1}": "line 4: " +
			"action=kill has both or neither of duration_slots and duration_ms",
		fileHeader + "- {slot: 1, action: diverge, nodes: 1}":                                  "line 4: action=diverge lacks the key duration_slots",
		fileHeader + "- {slot: 1, action: pause, nodes: 1, duration_ms: 1, duration_slots: 1}": "line 4: action=pause has both or neither",
		fileHeader + "- {slot: 1, action: pause, nodes: 1, duration_ms: -1}":                   "line 4: duration_ms=-1",
		fileHeader + "- {slot: 0, action: partition, nodes: proposer, duration_ms: 1}":         "line 4: slot=0 with after_ms, nodes=proposer or a backup",
		fileHeader + "- {slot: 4, action: rollback, nodes: proposer, snapshot_slot: 1}":        "line 4: action=rollback with nodes=proposer",
		"slots: 5\nnetwork: {site_round_trip_ms: -1}":                                          "line 2: site_round_trip_ms=-1",
		fileHeader + "- {slot: 1, action: join, count: 1, nodes: 1}":                           "line 4: action=join does not take the key nodes",
		fileHeader + "- {slot: 51, action: wipe, nodes: 1}":                                    "line 4: slot=51",
		fileHeader + "- {slot: 0, action: wipe, nodes: 1}":                                     "line 4: slot=0",
		fileHeader + "- slot: 1\n  action: wipe\n  nodes: 8-10":                                `line 6: nodes has term="8-10"`,
		fileHeader + "- {slot: 1, action: wipe, nodes: 5-2}":                                   `line 4: nodes has term="5-2"`,
		fileHeader + "- {slot: 1, action: wipe, nodes: 1, process: disk}":                      `line 4: process="disk"`,
		fileHeader + "- {slot: 4, action: rollback, nodes: 1, snapshot_slot: 4}":               "line 4: snapshot_slot=4",
		fileHeader + "- {slot: 4, action: censor, nodes: 1, member: 40, duration_slots: 1}":    "line 4: member=40",
		fileHeader + "- {slot: 4, action: change_set}":                                         "line 4: action=change_set changes nothing",
	} {
		if _, err := Parse([]byte(text), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%q: err=%v, expected %q", text, err, expected)
		}
	}
}

func TestParseSelectsNodes(t *testing.T) {
	for selector, expected := range map[string][]int{
		"0-2, 7,1": {0, 1, 2, 7}, "Coot": {1, 4, 7}, "30%": {0, 1, 2}, "80%-100%": {8, 9}, "40-45%": {4}, "all": {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, "11": {11},
	} {
		s, err := Parse([]byte(fileHeader+"- {slot: 9, action: wipe, nodes: \""+selector+"\"}\n- {slot: 2, action: join, count: 2}"), Overrides{})
		if err != nil || !slices.Equal(s.Faults[1].Nodes, expected) {
			t.Errorf("selector=%q: scenario=%+v err=%v, expected nodes=%v", selector, s, err, expected)
		}
	}
}

func TestParseAppliesOverridesAndExpandsRestart(t *testing.T) {
	text := fileHeader + "- {slot: 2, action: restart, nodes: all, first: heron, duration_slots: 3}\n- {slot: 9, action: join, count: 5, boot_nodes: 3}"
	s, err := Parse([]byte(text), Overrides{NodeCount: 4, SlotsPerCheckpoint: 1})
	if err != nil {
		t.Fatal(err)
	}
	expected := []Fault{
		{Action: recording.Kill, Slot: 2, Nodes: []int{0, 1, 2, 3}, Process: recording.ProcessBoth},
		{Action: recording.Kill, Slot: 2, DurationSlots: 3, Nodes: []int{1, 2}, Process: recording.ProcessNode},
		{Action: recording.Join, Slot: 9, Count: 2, BootNodeCount: 3, Process: recording.ProcessNode},
	}
	if !reflect.DeepEqual(s.Faults, expected) || s.Network.SlotsPerCheckpoint != 1 || s.Network.UsesFaultBuilds {
		t.Fatalf("faults=%#v network=%+v, expected faults=%#v on production builds", s.Faults, s.Network, expected)
	}
}

func TestFaultsStartAndEndWithinASlot(t *testing.T) {
	s, err := Parse([]byte(fileHeader+`
- {slot: 2, action: pause, nodes: Proposer, after_ms: 5000, duration_ms: 1500}
- {slot: 3, action: delay, delay_ms: 1, after_ms: 100, duration_ms: 200}
- {slot: 3, action: partition, nodes: "1", after_ms: 700, duration_slots: 1}`), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if timesMs, expected := s.listFaultTimes(3), []int64{0, 100, 300, 500, 700}; !slices.Equal(timesMs, expected) {
		t.Errorf("times of slot 3=%v, expected %v", timesMs, expected)
	}
	if pause := s.Faults[0]; !pause.SelectsProposer || pause.hasEnded(2, 5999) || pause.hasEnded(3, 499) || !pause.hasEnded(3, 500) || !pause.hasEnded(4, 0) {
		t.Errorf("fault=%#v, expected a pause of the proposer until 500 ms into slot 3", pause)
	}
	if partition := s.Faults[2]; partition.hasEnded(3, 5999) || !partition.hasEnded(4, 0) {
		t.Errorf("fault=%#v, expected its end at the start of slot 4", partition)
	}
}

func TestRestartAndBackupSelectors(t *testing.T) {
	s, err := Parse([]byte(fileHeader+`
- {slot: 2, action: restart, nodes: proposer, process: signer, after_ms: 700}
- {slot: 3, action: kill, nodes: "Backup: 2", duration_ms: 6100}`), Overrides{})
	expected := []Fault{
		{Action: recording.Restart, Slot: 2, Process: recording.ProcessSigner, SelectsProposer: true, AfterMs: 700, EndAfterMs: 700},
		{Action: recording.Kill, Slot: 3, Process: recording.ProcessBoth, SelectsProposer: true, View: 2, DurationSlots: 1, EndAfterMs: 100},
	}
	if err != nil || !reflect.DeepEqual(s.Faults, expected) {
		t.Fatalf("scenario=%+v err=%v, expected faults=%#v", s, err, expected)
	}
	for fault, message := range map[string]string{
		`action: pause, nodes: "backup:4", duration_slots: 1`:                       "expected backup:1 to backup:3",
		`action: restart, nodes: all, first: heron, duration_slots: 1, after_ms: 5`: "neither after_ms nor process",
		`action: restart, nodes: all, duration_slots: 1, duration_ms: 5`:            "both or neither",
	} {
		if _, err := Parse([]byte(fileHeader+"- {slot: 2, "+fault+"}"), Overrides{}); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("fault=%s: err=%v, expected %q", fault, err, message)
		}
	}
}

func TestSitesDivideTheNodesByIndex(t *testing.T) {
	for nodeCount, expected := range map[int][3]int{600: {210, 210, 180}, 120: {42, 42, 36}, 10: {4, 3, 3}, 3: {1, 1, 1}} {
		var counts [3]int
		for index := range nodeCount {
			counts[getSite(index, nodeCount)]++
		}
		if counts != expected {
			t.Errorf("node_count=%d: site sizes=%v, expected %v", nodeCount, counts, expected)
		}
	}
}

func TestTraceIsRelativeToTheFileAndLengthensTheRun(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{"s.yaml": "slots: 2\ntrace: t.csv", "t.csv": "offset_ms,sender,recipient,amount\n0,1,2,3\n60000,1,2,3\n"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	s, err := ReadFile(filepath.Join(directory, "s.yaml"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if _, rowCount, err := s.openSource(); err != nil || rowCount != 2 || s.SlotCount != 11 {
		t.Fatalf("row_count=%d slots=%d err=%v, expected 2 rows in 11 slots", rowCount, s.SlotCount, err)
	}
}

func TestRepositoryScenariosParseAtFullAndSmallSize(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	nested, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	if len(paths) == 0 || len(nested) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range slices.Concat(paths, nested) {
		for _, overrides := range []Overrides{{}, {NodeCount: 10, SlotsPerCheckpoint: 1}, {NodeCount: 12, MemberCount: 4}} {
			name := filepath.Base(path)
			if (name == "faulty-members.yaml" || name == "false-certificates.yaml") && overrides.NodeCount == 10 {
				continue // Its members need all three clients.
			}
			if name == "many-groups.yaml" && overrides.NodeCount != 0 {
				continue // It selects nodes by index.
			}
			if _, err := ReadFile(path, overrides); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestGeneratedScenariosStayWithinTheAssumptions(t *testing.T) {
	restricted := append(recording.GetDataLossActions(), recording.Equivocate, recording.ClockSkew)
	actions := map[recording.Action]bool{}
	for seed := range uint64(500) {
		options := GeneratorOptions{Seed: seed, SlotDuration: time.Second, Clients: []string{"heron", "coot", "teal"}}
		text, err := Generate(options)
		if again, _ := Generate(options); err != nil || !bytes.Equal(text, again) {
			t.Fatalf("seed=%d: err=%v, expected the same valid file twice", seed, err)
		}
		s, _ := Parse(text, Overrides{})
		faulty := map[int]bool{}
		for _, fault := range s.Faults {
			actions[fault.Action] = true
			for _, node := range fault.Nodes {
				if slices.Contains(restricted, fault.Action) {
					faulty[node] = true
				}
			}
			if fault.Slot+fault.DurationSlots >= s.SlotCount {
				t.Errorf("seed=%d: fault=%s outlasts the run", seed, fault)
			}
		}
		if 3*len(faulty) >= s.Network.NodeCount {
			t.Errorf("seed=%d: faulty_count=%d, expected less than a third of nodes=%d", seed, len(faulty), s.Network.NodeCount)
		}
	}
	for action := range getActionRules() {
		if !actions[action] && !slices.Contains([]recording.Action{recording.ChangeSet, recording.CPUSpike, recording.CPULoad, recording.LieToSigners,
			recording.DelayVotes, recording.RefuseInbound, recording.DuplicateSigner}, action) {
			t.Errorf("action=%s was never generated", action)
		}
	}
}

func TestGeneratedFaultsStayWithinOneOfFourMembers(t *testing.T) {
	restricted := append(recording.GetDataLossActions(), recording.Equivocate, recording.ClockSkew)
	options := GeneratorOptions{MemberCount: 4, SlotDuration: time.Second, Clients: []string{"heron", "coot", "teal"}}
	for options.Seed = range uint64(200) {
		text, err := Generate(options)
		if err != nil {
			t.Fatal(err)
		}
		s, _ := Parse(text, Overrides{})
		faultyMembers := map[int]bool{}
		for _, fault := range s.Faults {
			for _, node := range fault.Nodes {
				if slices.Contains(restricted, fault.Action) {
					faultyMembers[node%4] = true
				}
			}
		}
		if n := s.Network; n.NodeCount != 12 || n.MemberCount != 4 || n.MaxTransfersPerBlock != 10_000 || len(faultyMembers) > 1 {
			t.Errorf("seed=%d: faulty_members=%v, expected at most 1 of 4, 12 nodes and blocks of 10000:\n%s", options.Seed, faultyMembers, text)
		}
	}
	for _, options.MemberCount = range []int{-1, 3} {
		if _, err := Generate(options); err == nil || !strings.Contains(err.Error(), "members=") {
			t.Errorf("members=%d: err=%v, expected an error that names members", options.MemberCount, err)
		}
	}
}

func TestMemberOverrideAppliesToLoadAndFaults(t *testing.T) {
	s, err := Parse([]byte(fileHeader+"- {slot: 1, action: censor, nodes: all, member: 7, duration_slots: 2}\nload: {rate: 5}"),
		Overrides{NodeCount: 12, MemberCount: 4})
	if err != nil {
		t.Fatal(err)
	}
	if s.Network.MemberCount != 4 || s.Load.MemberCount != 4 || s.Faults[0].Member != 3 || s.Network.MaxTransfersPerBlock != 50_000 {
		t.Errorf("network=%+v load=%+v member=%d, expected 4 members, blocks of 50000 and member=3", s.Network, s.Load, s.Faults[0].Member)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(fileHeader + "- {slot: 1, action: kill, nodes: \"30%,teal\", duration_slots: 2}\n" +
		"load: {rate: 5, bursts: [{slot: 1, duration_slots: 1, factor: 2}]}\nexpect: {min_exits: 1}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text, Overrides{})
		if err != nil {
			return
		}
		for _, fault := range s.Faults {
			if fault.Slot > s.SlotCount || !slices.IsSorted(fault.Nodes) {
				t.Fatalf("fault=%#v, expected sorted nodes and a slot within slots=%d", fault, s.SlotCount)
			}
		}
	})
}
