package traffic

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

var standardProfile = Profile{Seed: 1, Rate: 333, Duration: 5 * time.Minute, AccountCount: 100_000, MemberCount: 40}

func collectRows(t *testing.T, profile Profile) []Row {
	source, err := Generate(profile)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(source)
}

func TestStandardLoadIsUnevenAndSurvivesAFile(t *testing.T) {
	rows := collectRows(t, standardProfile)
	largeBankRows, rowsBySender := 0, map[uint64]int{}
	for _, row := range rows {
		rowsBySender[row.Sender]++
		if row.Sender%40 < largeBankCount {
			largeBankRows++
		}
	}
	if share := float64(largeBankRows) / float64(len(rows)); math.Abs(float64(len(rows))-99_900) > 1500 || math.Abs(share-0.5) > 0.01 {
		t.Errorf("%d rows with share=%.3f from five banks, expected about 99,900 and half", len(rows), share)
	}
	if first, tenth := rowsBySender[0], rowsBySender[9*40]; first < 8*tenth || tenth == 0 {
		t.Errorf("the first and the tenth sender have %d and %d rows, expected a ratio of about 12", first, tenth)
	}
	var file bytes.Buffer
	if err := Write(&file, slices.Values(rows)); err != nil {
		t.Fatal(err)
	}
	if read, err := Read(&file, 100_000, ""); err != nil || !slices.Equal(read, collectRows(t, standardProfile)) {
		t.Errorf("error=%v, expected the file to equal a second generation", err)
	}
}

func TestBurstsAndTheBulkFile(t *testing.T) {
	profile := standardProfile.WithStandardBursts()
	profile.FirstAccount = 99_993
	var counts [PhaseCount]float64
	var previous time.Duration
	for _, row := range collectRows(t, profile) {
		if row.Offset < previous || min(row.Sender, row.Recipient) < profile.FirstAccount || max(row.Sender, row.Recipient) >= profile.AccountCount {
			t.Fatalf("row=%+v after offset=%s", row, previous)
		}
		previous = row.Offset
		counts[row.Phase]++
	}
	for phase, seconds := range [PhaseCount]float64{210, 75*4 + 15*10, 90} {
		if math.Abs(counts[phase]/333/seconds-1) > 0.02 {
			t.Errorf("phase=%s has %g rows, expected about %g", Phase(phase), counts[phase], 333*seconds)
		}
	}
}

func TestReadSortsAndNamesTheLine(t *testing.T) {
	rows, err := Read(strings.NewReader("\ufeffTitle\r\nAmount;offset_ms;sender;recipient\r\n1;20;0;1\r\n\r\n2;10;0;1\r\n0;20;0;1\r\n"), 2, "")
	if err != nil || len(rows) != 3 || rows[0].Amount != 2 || rows[1].Amount != 1 || rows[2].Offset != 20*time.Millisecond {
		t.Errorf("rows=%+v, error=%v", rows, err)
	}
	const header = "offset_ms,sender,recipient,amount\n"
	for text, expected := range map[string]string{
		header + "0,0,1,1\n0,2,1,1\n":       "line 3: sender=2",
		header + "0,0,1,1.5\n":              `line 2: amount="1.5"`,
		header + "-1,0,1,1\n":               `line 2: offset_ms="-1"`,
		header + "1700000000000000,0,1,1\n": "line 2: offset_ms=1700000000000000",
		"0,0,1,1\n" + header:                "line 1: a row of numbers precedes the header",
		"offset_ms,sender,recipient\n":      "missing columns amount",
	} {
		if _, err := Read(strings.NewReader(text), 2, ""); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave error=%v, expected %q", text, err, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("offset_ms,sender,recipient,amount\n5,0,1,2\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := Read(strings.NewReader(text), 10, "")
		var file bytes.Buffer
		if err != nil || Write(&file, slices.Values(rows)) != nil {
			return
		}
		if again, err := Read(&file, 10, ""); err != nil || !slices.Equal(again, rows) {
			t.Fatalf("rows=%v became %v with error=%v", rows, again, err)
		}
	})
}
