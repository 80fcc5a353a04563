package reportpage

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

//go:embed *.html
var templateFiles embed.FS

// The size of a plot, the height of a row of the fault chart and the width of a legend entry, in SVG units.
const (
	plotWidth   = 900
	plotHeight  = 110
	faultHeight = 18
	legendWidth = 85
)

type page struct {
	*checker.Result
	NodeCount, SlotCount int
	Config               string
	StartTime            string
	ClientNames          []string
	SlotTicks            []tick
	FaultRows            []faultRow
	FaultChartHeight     int
	StallBars            []bar
	Charts               []chart
}

type tick struct {
	Position float64
	Label    checker.Number
}

// bar is a range of slots on the horizontal axis.
type bar struct {
	X, Width float64
	Title    string
}

// faultRow shows all the faults that have one action.
type faultRow struct {
	Action recording.Action
	Y      int
	Bars   []bar
}

// chart has one path for each client, in the order of ClientNames.
type chart struct {
	Page  *page
	Title string
	Ticks []tick
	Paths []string
}

// getTicks returns about count round values from 0 up to maximum, and the first round value that is not below it.
func getTicks(maximum float64, count float64) (values []float64, limit float64) {
	maximum = max(maximum, 1)
	step := math.Pow(10, math.Floor(math.Log10(maximum/count)))
	for _, factor := range []float64{1, 2, 5, 10} {
		if maximum/(step*factor) <= count {
			step *= factor
			break
		}
	}
	for index := 0.0; index*step <= maximum; index++ {
		values = append(values, index*step)
	}
	return values, math.Ceil(maximum/step) * step
}

// renderPage returns the HTML report, and its memory chart as an SVG file.
func renderPage(recorded *recording.History, result *checker.Result) (html, memoryImage []byte, err error) {
	config := recorded.Genesis.Config
	p := &page{
		Result: result, SlotCount: 1, ClientNames: slices.Sorted(maps.Keys(result.Clients)),
		StartTime: time.UnixMilli(config.SlotStartMs(0)).UTC().Format(time.DateTime),
		Config: fmt.Sprintf("%d validators, slots of %d ms, slots_per_checkpoint %d",
			len(recorded.Genesis.Validators), config.SlotDurationMs, config.SlotsPerCheckpoint),
	}
	for _, node := range recorded.Manifest.Nodes {
		if !node.IsJoiner {
			p.NodeCount++
		}
	}
	for _, figures := range result.Clients {
		p.SlotCount = max(p.SlotCount, len(figures.Timeline))
	}
	slots, _ := getTicks(float64(p.SlotCount), 12)
	for _, slot := range slots {
		p.SlotTicks = append(p.SlotTicks, tick{p.toX(slot), checker.Number(slot)})
	}
	for _, stall := range result.Stalls {
		p.StallBars = append(p.StallBars, p.newBar(float64(stall.FromSlot), float64(stall.ToSlot), ""))
	}
	p.addFaults(recorded)
	p.addChart("Ready nodes of each client", func(_ checker.Number, s checker.Sample) checker.Number { return s.ReadyCount })
	p.addChart("Head: slots behind the clock (median ready node)", func(slot checker.Number, s checker.Sample) checker.Number { return max(slot-s.HeadSlot, 0) })
	p.addChart("Finality: slots behind the clock (median node)", func(slot checker.Number, s checker.Sample) checker.Number {
		return max(slot-s.FinalizedSlot, 0)
	})
	p.addChart("Latency: p99 seconds to finality, by slot of submission", func(_ checker.Number, s checker.Sample) checker.Number { return s.FinalityP99Seconds })
	p.addChart("Memory: anonymous MiB of the largest node with its signer", func(_ checker.Number, s checker.Sample) checker.Number { return s.AnonymousMiB })

	templates := template.Must(template.New("").Funcs(template.FuncMap{
		"describeCheck": func(check *checker.CheckOutcome) string { return describeCheck(result, check) },
		"getLegendX":    func(index int) int { return plotWidth - legendWidth*(len(p.ClientNames)-index) },
	}).ParseFS(templateFiles, "*.html"))
	var document, image bytes.Buffer
	err = errors.Join(templates.ExecuteTemplate(&document, "page.html", p), templates.ExecuteTemplate(&image, "image", p.Charts[len(p.Charts)-1]))
	return document.Bytes(), image.Bytes(), err
}

func (p *page) toX(slot float64) float64 {
	return math.Round(10*plotWidth*min(max(slot/float64(p.SlotCount), 0), 1)) / 10
}

func (p *page) newBar(fromSlot, toSlot float64, title string) bar {
	return bar{p.toX(fromSlot), max(p.toX(toSlot)-p.toX(fromSlot), 3), title}
}

func (p *page) addFaults(recorded *recording.History) {
	config := recorded.Genesis.Config
	toSlot := func(timeMs int64) float64 {
		return max(float64(timeMs-config.SlotStartMs(recorded.Manifest.BaseSlot))/float64(config.SlotDurationMs), 0)
	}
	for _, fault := range recorded.Manifest.Faults {
		index := slices.IndexFunc(p.FaultRows, func(row faultRow) bool { return row.Action == fault.Action })
		if index < 0 {
			index = len(p.FaultRows)
			p.FaultRows = append(p.FaultRows, faultRow{Action: fault.Action, Y: index * faultHeight})
		}
		fromSlot, endSlot := toSlot(fault.StartMs), toSlot(fault.EndMs)
		if fault.EndMs == 0 {
			endSlot = float64(p.SlotCount)
		}
		title := fmt.Sprintf("%s in slots %.0f to %.0f: process=%s nodes=%v", fault.Action, fromSlot, endSlot, fault.Process, fault.Nodes)
		p.FaultRows[index].Bars = append(p.FaultRows[index].Bars, p.newBar(fromSlot, endSlot, title))
	}
	p.FaultChartHeight = len(p.FaultRows) * faultHeight
}

// addChart plots one value of each sample. A value that is not finite leaves a gap.
func (p *page) addChart(title string, getValue func(slot checker.Number, sample checker.Sample) checker.Number) {
	series := make([][]checker.Number, len(p.ClientNames))
	maximum := 0.0
	for index, name := range p.ClientNames {
		for slot, sample := range p.Clients[name].Timeline {
			value := getValue(checker.Number(slot), sample)
			series[index] = append(series[index], value)
			if value.IsFinite() {
				maximum = max(maximum, float64(value))
			}
		}
	}
	_, limit := getTicks(maximum, 4)
	values, _ := getTicks(limit, 4)
	toY := func(value float64) float64 { return math.Round(10*plotHeight*(1-value/limit)) / 10 }
	result := chart{Page: p, Title: title}
	for _, value := range values {
		result.Ticks = append(result.Ticks, tick{toY(value), checker.Number(value)})
	}
	for _, values := range series {
		var path strings.Builder
		for slot, value := range values {
			if !value.IsFinite() {
				continue
			}
			command := "L"
			if slot == 0 || !values[slot-1].IsFinite() {
				command = "M"
			}
			fmt.Fprintf(&path, "%s%g %gh0", command, p.toX(float64(slot)+0.5), toY(float64(value)))
		}
		result.Paths = append(result.Paths, path.String())
	}
	p.Charts = append(p.Charts, result)
}
