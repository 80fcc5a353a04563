package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	largeBankCount = 5   // They send half of the load.
	zipfExponent   = 1.1 // Of the senders within a bank.
	maxAmount      = 1e6 // Amounts are log-uniform below it, in minor units.
	maxRate        = 1e7

	// UnfundedAmount exceeds any balance of a development network.
	UnfundedAmount = 1 << 63
)

// Burst multiplies the rate for a time.
type Burst struct {
	Start, Duration time.Duration
	Factor          float64
}

// Profile describes a generated load. Account i belongs to member i mod MemberCount.
type Profile struct {
	Seed uint64
	// Rate is the mean number of transfers a second outside bursts. Arrivals are a Poisson process.
	Rate float64
	// Duration is zero for a load without an end.
	Duration time.Duration
	// Senders and recipients are in FirstAccount..AccountCount-1.
	FirstAccount, AccountCount, MemberCount uint64
	// UnfundedShare of the transfers have UnfundedAmount, and are rejected.
	UnfundedShare float64
	// HotSenderShare of the transfers are from the last account and, independently, HotRecipientShare are to the first.
	HotSenderShare, HotRecipientShare float64
	Bursts                            []Burst
	// BulkRowCount transfers from the last account all have the offset BulkOffset.
	BulkRowCount int
	BulkOffset   time.Duration
}

// WithStandardBursts adds the peaks of the standard load: 4x for ten minutes, 10x
// for 30 s and a bulk file of 90 seconds' worth of rows, which is 30,000 at 333/s.
// In a run of less than 40 minutes they shrink to a quarter and a twentieth of the run.
func (p Profile) WithStandardBursts() Profile {
	p.Bursts = []Burst{
		{Start: p.Duration / 5, Duration: min(10*time.Minute, p.Duration/4), Factor: 4},
		{Start: p.Duration * 3 / 5, Duration: min(30*time.Second, p.Duration/20), Factor: 10},
	}
	p.BulkOffset, p.BulkRowCount = p.Duration*4/5, int(90*p.Rate)
	return p
}

// Generate returns the load that profile describes. Each iteration yields the same rows.
func Generate(profile Profile) (Source, error) {
	if !(profile.Rate > 0 && profile.Rate <= maxRate) {
		return nil, fmt.Errorf("rate=%g, expected more than 0 and at most %g", profile.Rate, maxRate)
	}
	if profile.FirstAccount >= profile.AccountCount || profile.MemberCount == 0 {
		return nil, fmt.Errorf("first account=%d and member count=%d, expected an account below %d and a member",
			profile.FirstAccount, profile.MemberCount, profile.AccountCount)
	}
	for _, share := range []float64{profile.HotSenderShare, profile.HotRecipientShare} {
		if !(share >= 0 && share <= 1) {
			return nil, fmt.Errorf("hot account's share=%g, expected 0 to 1", share)
		}
	}
	for _, burst := range profile.Bursts {
		if !(burst.Factor >= 1 && burst.Factor*profile.Rate <= maxRate) {
			return nil, fmt.Errorf("burst factor=%g, expected at least 1 and a rate of at most %g", burst.Factor, maxRate)
		}
	}
	return func(yield func(Row) bool) { newGenerator(profile).yieldRows(yield) }, nil
}

type generator struct {
	Profile
	random *rand.Rand
	// senderRanks[b] draws a rank among the accounts FirstAccount + b + rank*MemberCount.
	senderRanks []*rand.Zipf
}

func newGenerator(profile Profile) *generator {
	g := &generator{Profile: profile, random: rand.New(rand.NewPCG(profile.Seed, 0))}
	count := profile.AccountCount - profile.FirstAccount
	for bank := range min(profile.MemberCount, count) {
		g.senderRanks = append(g.senderRanks, rand.NewZipf(g.random, zipfExponent, 1, (count-bank-1)/profile.MemberCount))
	}
	return g
}

func (g *generator) yieldRows(yield func(Row) bool) {
	bulkRowsLeft := g.BulkRowCount
	for seconds := 0.0; ; {
		factor, _ := g.getBurst(toDuration(seconds))
		seconds += g.random.ExpFloat64() / (g.Rate * factor)
		offset := toDuration(seconds)
		isOver := g.Duration > 0 && offset >= g.Duration
		for ; bulkRowsLeft > 0 && (offset >= g.BulkOffset || isOver); bulkRowsLeft-- {
			if !yield(g.drawRow(g.BulkOffset, g.AccountCount-1, PhaseBulk)) {
				return
			}
		}
		_, phase := g.getBurst(offset)
		if isOver || !yield(g.drawRow(offset, g.drawSender(), phase)) {
			return
		}
	}
}

func toDuration(seconds float64) time.Duration {
	return time.Duration(min(seconds*1000, maxOffsetMs)) * time.Millisecond
}

func (g *generator) getBurst(offset time.Duration) (factor float64, phase Phase) {
	for _, burst := range g.Bursts {
		if offset >= burst.Start && offset < burst.Start+burst.Duration {
			return burst.Factor, PhaseBurst
		}
	}
	return 1, PhaseSteady
}

// drawIsHot consumes no random number for a share of 0, so that a seed keeps its rows.
func (g *generator) drawIsHot(share float64) bool { return share > 0 && g.random.Float64() < share }

func (g *generator) drawSender() uint64 {
	if g.drawIsHot(g.HotSenderShare) {
		return g.AccountCount - 1
	}
	bankCount := len(g.senderRanks)
	var bank int
	switch {
	case bankCount <= 2*largeBankCount:
		bank = g.random.IntN(bankCount)
	case g.random.IntN(2) == 0:
		bank = g.random.IntN(largeBankCount)
	default:
		bank = largeBankCount + g.random.IntN(bankCount-largeBankCount)
	}
	return g.FirstAccount + uint64(bank) + g.senderRanks[bank].Uint64()*g.MemberCount
}

func (g *generator) drawRow(offset time.Duration, sender uint64, phase Phase) Row {
	row := Row{Offset: offset, Sender: sender, Phase: phase}
	row.Recipient = g.FirstAccount + g.random.Uint64N(g.AccountCount-g.FirstAccount)
	if g.drawIsHot(g.HotRecipientShare) {
		row.Recipient = g.FirstAccount
	}
	row.Amount = uint64(math.Pow(maxAmount, g.random.Float64()))
	if g.random.Float64() < g.UnfundedShare {
		row.Amount = UnfundedAmount
	}
	return row
}
